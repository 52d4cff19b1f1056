//! Runs the workload that the command line names, and prints what it found.

use anyhow::{Result, anyhow};

use crate::args::{Args, BenchCommand};
use crate::load::assist;
use crate::workload::{
    WorkloadReport, echo, freshness, generate, grow, import, job, plan, rated, recall, replace,
    score,
};

/// Blocks until the workload ends. It makes its own threads, so call it outside any runtime.
pub fn run(args: Args) -> Result<()> {
    match &args.command {
        BenchCommand::Generate(options) => print(generate::run(options)?, args.json),
        BenchCommand::Load(options) => print(import::run(options)?, args.json),
        BenchCommand::Recall(options) => print(recall::run(options)?, args.json),
        BenchCommand::Run(options) => print(job::run(options)?, args.json),
        BenchCommand::Rated(options) => print(rated::run(options)?, args.json),
        BenchCommand::Freshness(options) => print(freshness::run(options)?, args.json),
        BenchCommand::Replace(options) => print(replace::run(options)?, args.json),
        BenchCommand::Grow(options) => print(grow::run(options)?, args.json),
        BenchCommand::Plan(options) => plan::run(options),
        BenchCommand::Score { files } => print(score::run(files)?, args.json),
        BenchCommand::Echo(options) => print(echo::run(options)?, args.json),
        BenchCommand::Relay { listen, relays } => echo::relay(listen, relays),
        BenchCommand::Assist { access, listen } => assist(access, listen),
    }
}

fn print(finding: impl WorkloadReport, json: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string_pretty(&finding)?);
    } else {
        print!("{finding}");
    }
    finding.failure().map_or(Ok(()), |failure| Err(anyhow!(failure)))
}
