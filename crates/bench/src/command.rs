//! Runs the workload that the command line names, and prints what it found.

use anyhow::{Result, anyhow};

use crate::args::{Args, Command};
use crate::load::assist;
use crate::workload::{Finding, freshness, generate, grow, import, job, rated, recall, replace};

/// Blocks until the workload ends. It makes its own threads, so call it outside any runtime.
pub fn run(args: Args) -> Result<()> {
    match &args.command {
        Command::Generate(options) => print(generate::run(options)?, args.json),
        Command::Load(options) => print(import::run(options)?, args.json),
        Command::Recall(options) => print(recall::run(options)?, args.json),
        Command::Run(options) => print(job::run(options)?, args.json),
        Command::Rated(options) => print(rated::run(options)?, args.json),
        Command::Freshness(options) => print(freshness::run(options)?, args.json),
        Command::Replace(options) => print(replace::run(options)?, args.json),
        Command::Grow(options) => print(grow::run(options)?, args.json),
        Command::Assist { access, listen } => assist(access, listen),
    }
}

fn print(finding: impl Finding, json: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string_pretty(&finding)?);
    } else {
        print!("{finding}");
    }
    finding.failure().map_or(Ok(()), |failure| Err(anyhow!(failure)))
}
