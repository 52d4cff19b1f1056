//! Listing and changing aliases.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};
use trellis_api::{Alias, Error, ErrorCode, Result};

use crate::Catalog;
use crate::values::List;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Actions {
    actions: List<Action>,
}

#[derive(Deserialize)]
enum Action {
    #[serde(rename = "create_alias")]
    Create { collection_name: String, alias_name: String },
    #[serde(rename = "delete_alias")]
    Delete { alias_name: String },
    #[serde(rename = "rename_alias")]
    Rename { old_alias_name: String, new_alias_name: String },
}

pub async fn list(catalog: &impl Catalog, of: Option<&str>) -> Result<Value> {
    let mut aliases = catalog.aliases().await?;
    aliases.retain(|alias| of.is_none_or(|name| alias.collection == name));
    let show =
        |Alias { alias, collection }| json!({"alias_name": alias, "collection_name": collection});
    Ok(json!({"aliases": Vec::from_iter(aliases.into_iter().map(show))}))
}

/// Works out where the actions leave each alias, and makes that one switch.
pub async fn change(catalog: &impl Catalog, Actions { actions }: Actions) -> Result<Value> {
    let present = catalog.aliases().await?;
    let (mut changes, mut assumed) = (BTreeMap::new(), Vec::new());
    for action in actions.0 {
        let (alias, target) = match action {
            Action::Create { collection_name, alias_name } => (alias_name, Some(collection_name)),
            Action::Delete { alias_name } => (alias_name, None),
            Action::Rename { old_alias_name: old, new_alias_name } => {
                let before = present.iter().find(|one| one.alias == old);
                assumed.extend(before.filter(|_| !changes.contains_key(&old)).cloned());
                let before = before.map(|one| one.collection.clone());
                let absent =
                    Error::new(ErrorCode::NotFound, format!("there is no alias `{old:.128}`"));
                (new_alias_name, Some(changes.insert(old, None).unwrap_or(before).ok_or(absent)?))
            }
        };
        changes.insert(alias, target);
    }
    catalog.switch_aliases(changes, assumed).await.map(|()| json!(true))
}
