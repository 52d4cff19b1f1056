//! `trellis check`: audits a collection's graph.

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use trellis_client::{Access, CheckReport, Client};

use crate::output::print;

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
    let report = Client::pinned(&args.access).await?.check(&args.collection).await?;
    print(&if args.json { serde_json::to_string_pretty(&report)? } else { describe(&report) })?;
    ensure!(report.is_clean(), "`{}` is damaged", args.collection);
    Ok(())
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
    let line = |(count, what)| format!("{:>15}  {what}", HumanCount(count).to_string());
    Vec::from_iter(lines.map(line)).join("\n")
}
