//! `trellis status`: the cluster as one server sees it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::HumanCount;
use trellis_client::{Access, Client, ClusterStatus, PartitionStatus, ServerStatus};

use crate::output::{print, table};

const SERVER_HEADER: &str = "SERVER URL ZONE STATE REPLICAS LEADING VECTORS DISK MEMORY SEARCHES";
const PARTITION_HEADER: &str =
    "PARTITION COLLECTION REPLICAS LEADER VECTORS LAG UNLINKED OUTBOX TOMBSTONES";
const TEXT_COLUMNS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Print what GET /v1/cluster returns
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    // Ask the named server alone, so that the report is that server's own view.
    let status = Client::pinned(&args.access).await?.cluster().await?;
    print(&if args.json { serde_json::to_string_pretty(&status)? } else { describe(&status) })
}

fn describe(status: &ClusterStatus) -> String {
    let servers = status.servers.iter().map(|server| server_row(server, status));
    let mut sections = vec![table(SERVER_HEADER, TEXT_COLUMNS, servers)];
    sections.push(if status.partitions.is_empty() {
        "There are no collections yet.".to_owned()
    } else {
        table(PARTITION_HEADER, TEXT_COLUMNS, status.partitions.iter().map(partition_row))
    });
    if status.partitions.iter().any(|p| p.replicas.iter().any(|id| !p.serving.contains(id))) {
        sections.push("A replica in parentheses is not answering searches.".to_owned());
    }
    if status.partitions.iter().any(|partition| !partition.read_replicas.is_empty()) {
        let note = "A replica with a plus has no vote: it is moving there, or searches are many.";
        sections.push(note.to_owned());
    }
    if status.settings.is_some_and(|settings| settings.require_witness()) {
        sections.push("require_witness is on: a restarted server waits for all others.".to_owned());
    }
    sections.push(versions(status));
    sections.extend(missing_markers(status));
    sections.extend(recalls(status));
    let read_only = status.partitions.iter().filter(|partition| partition.read_only);
    // The graph `shop/title` is a part of `shop`.
    for name in BTreeSet::from_iter(read_only.filter_map(|it| it.collection.split('/').next())) {
        sections.push(format!("{name} is read-only since a revival: export it, and import it."));
    }
    sections.extend(status.warnings.iter().map(|warning| format!("warning: {warning}")));
    sections.join("\n\n")
}

/// The cluster's format, the builds that its servers run, and whether they can be rolled back.
fn versions(status: &ClusterStatus) -> String {
    let format = status.format;
    let mut builds = BTreeMap::<_, Vec<String>>::new();
    for ServerStatus { id, build, oldest_format, newest_format, .. } in &status.servers {
        builds.entry((oldest_format, newest_format, build)).or_default().push(id.to_string());
    }
    let mut lines = vec![format!("The cluster is in format {format}.")];
    if !status.cluster.is_empty() {
        lines[0] += &format!(" Its id is {}.", status.cluster);
    }
    for ((oldest, newest, build), ids) in &builds {
        let ids = if builds.len() == 1 { "all".to_owned() } else { ids.join(", ") };
        lines.push(format!("Build {build} runs in formats {oldest} to {newest}. Servers: {ids}."));
    }
    let common = status.servers.iter().map(|server| server.newest_format).min();
    if status.settings.is_some_and(|settings| settings.hold_format()) {
        lines.push("hold_format is on: the format will not rise.".to_owned());
    } else if let Some(next) = common.filter(|&next| next > format) {
        lines.push(format!(
            "Format {next} is about to be finalized. After that there is no roll-back."
        ));
    }
    lines.join("\n")
}

/// The servers that have no marker to rely on, by reason.
fn missing_markers(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let mut by_reason = BTreeMap::<&str, Vec<String>>::new();
    for ServerStatus { id, no_marker, .. } in &status.servers {
        no_marker.iter().for_each(|why| by_reason.entry(why).or_default().push(id.to_string()));
    }
    by_reason.into_iter().map(|(why, ids)| match &ids[..] {
        [id] => format!("Server {id} has no marker to rely on: {why}."),
        _ => format!("Servers {} have no marker to rely on: {why}.", ids.join(", ")),
    })
}

/// Each collection's measured recall. Servers share their measurements, and one that has just started has fewer.
fn recalls(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let mut surest = BTreeMap::<&str, (f32, f32)>::new();
    for server in &status.servers {
        for (name, &error) in &server.measured_recall_error {
            if let Some(&recall) = server.measured_recall.get(name)
                && surest.get(&**name).is_none_or(|&(_, least)| error < least)
            {
                surest.insert(name, (recall, error));
            }
        }
    }
    let line =
        |(name, (recall, error))| format!("Measured recall of {name}: {recall:.3} ± {error:.3}.");
    surest.into_iter().map(line)
}

fn server_row(server: &ServerStatus, status: &ClusterStatus) -> Vec<String> {
    let state = match (server.up, server.ready) {
        (false, _) => "DOWN",
        (true, false) => "catching up",
        (true, true) => "ready",
    };
    let partitions = status.partitions.iter();
    let mut row = vec![
        server.id.to_string(),
        server.url.clone(),
        if server.zone.is_empty() { "-".to_owned() } else { server.zone.clone() },
        state.to_owned(),
        partitions.clone().filter(|p| p.replicas.contains(&server.id)).count().to_string(),
        partitions.filter(|p| p.leader == Some(server.id)).count().to_string(),
    ];
    if server.up {
        row.extend([
            HumanCount(server.stored_vectors).to_string(),
            ByteSize(server.index_bytes).to_string(),
            format!("{} of {}", ByteSize(server.rss_bytes), ByteSize(server.memory_budget_bytes)),
            HumanCount(server.searches).to_string(),
        ]);
    }
    row
}

fn partition_row(partition: &PartitionStatus) -> Vec<String> {
    let replica =
        |id| if partition.serving.contains(id) { format!("{id}") } else { format!("({id})") };
    let read_replicas = partition.read_replicas.iter().map(|id| format!("+{id}"));
    let mut row = vec![
        partition.id.to_string(),
        partition.collection.clone(),
        partition.replicas.iter().map(replica).chain(read_replicas).collect::<Vec<_>>().join(" "),
        partition.leader.map_or_else(|| "NONE".to_owned(), |leader| leader.to_string()),
    ];
    let doubt = if partition.count_is_current { "" } else { "?" };
    row.push(format!("{}{doubt}", HumanCount(partition.count)));
    let PartitionStatus { lag, linking_backlog, outbox_backlog, tombstones, .. } = *partition;
    let backlogs = [lag, linking_backlog, outbox_backlog, tombstones];
    row.extend(backlogs.map(|count| HumanCount(count).to_string()));
    row
}
