//! `trellis check`: audits a collection's graph.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use trellis_api::proto::PartitionStatus;
use trellis_client::{Access, CheckReport, Client};

use crate::output::print;

const STEPS: [&str; 4] = ["draining", "reading", "counting", "done"];
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The collection to audit
    #[arg(long)]
    collection: String,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::pinned(&args.access).await?;
    let report = tokio::select! {
        report = client.check(&args.collection) => report?,
        never = show_progress(&client, &args.collection) => match never {},
    };
    print(&if args.json { serde_json::to_string_pretty(&report)? } else { describe(&report) })?;
    ensure!(report.is_clean(), "`{}` is damaged", args.collection);
    Ok(())
}

async fn show_progress(client: &Client, collection: &str) -> Infallible {
    let began = Instant::now();
    loop {
        tokio::time::sleep(PROGRESS_PERIOD).await;
        // The name may be an alias. If either call fails, the check will say why.
        let Ok(found) = client.collection(collection).await else { continue };
        let Ok(status) = client.cluster().await else { continue };
        if let Some(line) = progress(&status.partitions, &found.name) {
            eprintln!("{:>5} s  {line}", began.elapsed().as_secs());
        }
    }
}

/// Says how many partitions are at each step, and how many deleted vectors have yet to be reclaimed.
fn progress(partitions: &[PartitionStatus], collection: &str) -> Option<String> {
    let checked =
        partitions.iter().filter(|it| it.collection == collection && it.check_step.is_some());
    let at_step = |step| {
        let count = checked.clone().filter(|it| it.check_step() == step).count();
        (count > 0).then(|| format!("{count} {step}"))
    };
    let steps = Vec::from_iter(STEPS.into_iter().filter_map(at_step)).join(", ");
    let tombstones = HumanCount(checked.map(|it| it.tombstones).sum());
    (!steps.is_empty()).then(|| format!("partitions: {steps}; {tombstones} tombstones"))
}

fn describe(report: &CheckReport) -> String {
    let lines = [
        (report.live, "live vectors"),
        (report.edges, "edges"),
        (report.cross_edges, "edges between partitions"),
        (report.dangling, "dangling edges"),
        (report.unreachable, "unreachable vectors"),
        (report.diverged_replicas, "diverged replicas"),
        (report.unlisted, "ids that the directory lacks, has wrong, or has left over"),
    ];
    let awaiting = "vectors await an edge; writes went on, so none was judged unreachable";
    let lines = lines.into_iter().chain(report.awaiting_adoption.map(|count| (count, awaiting)));
    let mismatched = "points that differ between the graphs of their vectors";
    let lines = lines.chain(report.mismatched.map(|count| (count, mismatched)));
    let uncompared = "replicas were too slow to be compared";
    let lines = lines.chain(report.uncompared_replicas.map(|count| (count, uncompared)));
    let line = |(count, what)| format!("{:>15}  {what}", HumanCount(count).to_string());
    Vec::from_iter(lines.map(line)).join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_counts_the_collections_partitions_at_each_step() {
        let partition = |collection: &str, step: Option<&str>| PartitionStatus {
            collection: collection.into(),
            check_step: step.map(Into::into),
            tombstones: 700,
            ..Default::default()
        };
        let steps =
            [("a", Some("reading")), ("a", Some("draining")), ("a", Some("reading")), ("b", None)];
        let partitions = steps.map(|(collection, step)| partition(collection, step));
        let line = "partitions: 1 draining, 2 reading; 2,100 tombstones";
        assert_eq!(progress(&partitions, "a").as_deref(), Some(line));
        assert_eq!(progress(&partitions, "b"), None);
    }
}
