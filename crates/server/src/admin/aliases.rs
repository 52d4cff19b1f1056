//! The calls on aliases, and the lookups that requests through one need.
//!
//! A partition cannot tell by which name a request came, and an alias's former collection goes on serving.
//! So only a search may [begin on this server's copy](crate::query::presumption) of an alias. Any other request
//! waits for a lookup that began after it came, and all that are waiting share one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trellis_api::{Alias, AliasList, Error, ErrorCode, Result, limits, validate_name};
use trellis_cluster::{AliasChanges, Metadata, MetadataCommand};
use trellis_node::rejected;
use trellis_types::timing::LOOKUP_TIMEOUT;

use super::rounds::Rounds;
use crate::Handle;
use crate::gateway::Call;
use crate::gateway::access::{absent, check_scope, listable, no_such_collection};
use crate::handle::from_node;
use crate::service::Service;

#[derive(Default)]
pub struct AliasLookups(Rounds<String, Arc<Metadata>>);

impl AliasLookups {
    pub async fn join(
        &self,
        handle: &Arc<Handle>,
        alias: &str,
        patience: Duration,
    ) -> Result<Arc<Metadata>> {
        let (handle, name) = (handle.clone(), alias.to_owned());
        let lookup = move || async move { handle.look_up(Some(&name), LOOKUP_TIMEOUT).await };
        // The lookup that this request waits for begins only when the one under way has ended.
        let late = |_| {
            Error::unavailable(
                "the alias could not be looked up in time; try again, or try another server",
            )
        };
        timeout(patience, self.0.join(alias.to_owned(), lookup)).await.map_err(late)?
    }
}

impl Service {
    pub async fn aliases(&self) -> Result<AliasList> {
        let metadata = self.handle.look_up(None, LOOKUP_TIMEOUT).await?;
        let aliases = metadata.aliases.targets.keys().map(|alias| describe(&metadata, alias));
        let mut aliases = aliases.collect::<Result<Vec<_>>>()?;
        let is_listable = listable()?;
        aliases.retain(|alias| is_listable(&alias.collection));
        Ok(AliasList { aliases })
    }

    pub async fn alias(&self, alias: &str) -> Result<Alias> {
        validate_name(alias)?;
        let found = describe(&*self.handle.look_up(Some(alias), LOOKUP_TIMEOUT).await?, alias);
        let own = found.ok().filter(|found| check_scope(&found.collection).is_ok());
        own.ok_or_else(|| absent(Call::current_key().as_deref(), alias, no_such_alias(alias)))
    }

    /// Gives each alias its collection, or with `None` removes it, all at once.
    pub async fn switch_aliases(&self, changes: BTreeMap<String, Option<String>>) -> Result<()> {
        self.switch_aliases_if(changes, Vec::new()).await
    }

    /// The same for changes that follow from reading the `assumed` aliases. It fails if one has changed.
    pub async fn switch_aliases_if(
        &self,
        changes: BTreeMap<String, Option<String>>,
        assumed: Vec<Alias>,
    ) -> Result<()> {
        limits::batch("aliases", changes.len())?;
        changes
            .keys()
            .chain(changes.values().flatten())
            .try_for_each(|name| validate_name(name))?;
        let metadata = self.handle.look_up(None, LOOKUP_TIMEOUT).await?;
        // The alias, and the collections that it stands for before and after.
        let meaning = |name: &String| metadata.meaning_of(name).map(|(_, stored)| &stored.name);
        let collections = changes.keys().chain(changes.values().flatten()).filter_map(meaning);
        changes.keys().chain(collections).try_for_each(|name| check_scope(name))?;
        let id_of = |name: String| match metadata.meaning_of(&name) {
            Some((id, _)) => Ok(id),
            None => Err(no_such_collection(&name)),
        };
        let change = |(alias, name): (_, Option<_>)| Ok((alias, name.map(id_of).transpose()?));
        let changes = changes.into_iter().map(change).collect::<Result<_>>()?;
        let assumption = |Alias { alias, collection }| Ok((alias, Some(id_of(collection)?)));
        let assumed: AliasChanges = assumed.into_iter().map(assumption).collect::<Result<_>>()?;
        metadata.aliases.check(&assumed).map_err(|why| from_node(rejected(why)))?;
        let command = match assumed.is_empty() {
            true => MetadataCommand::SwitchAliases(changes),
            false => MetadataCommand::SwitchAliasesIf { assumed, changes },
        };
        self.handle.change_everywhere(command).await
    }
}

fn no_such_alias(alias: &str) -> Error {
    let message = format!("there is no alias `{alias}`; create it with PUT /v1/aliases/{alias}");
    Error::new(ErrorCode::NotFound, message)
}

fn describe(metadata: &Metadata, alias: &str) -> Result<Alias> {
    let found = metadata.meaning_of(alias).filter(|(_, stored)| stored.name != alias);
    let (_, stored) = found.ok_or_else(|| no_such_alias(alias))?;
    Ok(Alias { alias: alias.to_owned(), collection: stored.name.clone() })
}
