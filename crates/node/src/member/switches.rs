//! A server's part in switching aliases, whose steps are in `trellis_cluster::aliases`. As with a drop,
//! every step follows from the metadata, so a switch that has begun is finished through any crash.

use trellis_cluster::{AliasSwitch, MetadataCommand};

use super::MemberContext;

/// Raises the fences of the partitions that this server leads, and returns the reports to propose.
pub fn raise_fences(cx: &mut MemberContext) -> Vec<MetadataCommand> {
    let report = |(&version, switch): (&u64, &AliasSwitch)| {
        let unfenced = switch.unfenced.iter().copied();
        let fenced = Vec::from_iter(unfenced.filter(|&id| cx.groups.raise_fence(id, version)));
        (!fenced.is_empty()).then_some(MetadataCommand::Fenced(version, fenced))
    };
    cx.metadata.aliases.switches.iter().filter_map(report).collect()
}

pub fn warnings(cx: &MemberContext) -> impl Iterator<Item = String> {
    cx.metadata.aliases.switches.values().filter_map(|switch| {
        let partition = switch.unfenced.iter().find(|&&id| cx.groups.leader(id).is_none())?;
        let alias = switch.changes.keys().next()?;
        Some(format!(
            "alias `{alias}` is being switched, which will finish by itself, but partition \
             {partition} has no majority; start its servers, or delete its collection with `force`"
        ))
    })
}
