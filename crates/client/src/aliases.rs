//! Aliases, which stand for collections in every call but those that create or delete one.

use trellis_api::{Alias, Result, proto, validate_name};
use trellis_types::timing::{CALL_TIMEOUT, READ_TIMEOUT};

use crate::Client;
use crate::call::{Failure, call};

impl Client {
    /// Creates an alias, or switches it. Every call that anyone makes afterwards reaches `collection`.
    pub async fn set_alias(&self, alias: &str, collection: &str) -> Result<()> {
        validate_name(collection)?;
        self.switch_alias(alias, collection).await
    }

    /// Removes an alias if it exists, and keeps its collection.
    pub async fn delete_alias(&self, alias: &str) -> Result<()> {
        self.switch_alias(alias, "").await
    }

    pub async fn aliases(&self) -> Result<Vec<Alias>> {
        Ok(call!(self, list_aliases(proto::Empty {}), Always, READ_TIMEOUT)?.aliases)
    }

    async fn switch_alias(&self, alias: &str, collection: &str) -> Result<()> {
        let request =
            proto::SwitchAliasesRequest { aliases: [(alias.into(), collection.into())].into() };
        call!(self, switch_aliases(request), IfNotTaken, CALL_TIMEOUT)
            .map(drop)
            .map_err(Failure::of_change)
    }
}
