//! `trellis slow-log`: the recent slow or failed searches of all servers, and their threads'
//! stalls.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use trellis_client::{Access, Client, SearchParts, SlowLog, SlowSearch, Stall};

use crate::output::{print, table};

const SEARCH_HEADER: &str =
    "ENDED SERVER COLLECTION KEY FILTER OUTCOME MOSTLY K RUNG MS QUEUE GATE WALK DISK HANDOFF";
const STALL_HEADER: &str = "ENDED SERVER THREAD CAUSE MS";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// How many seconds to look back
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Show only this many searches, and as many stalls: the longest
    #[arg(long, default_value_t = 30)]
    limit: usize,
    /// Print all that GET /v1/slow-log returns, for each server by its id
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let since = SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(Duration::from_secs(args.seconds));
    let client = Client::connect(&args.access).await?;
    let mut logs = BTreeMap::new();
    for (server, log) in client.slow_logs(|_| since.as_micros() as u64).await {
        match log {
            Ok(log) => drop(logs.insert(server, log)),
            Err(error) => eprintln!("warning: server {server} is left out: {error}"),
        }
    }
    ensure!(!logs.is_empty(), "no server gave its log");
    if args.json {
        return print(&serde_json::to_string_pretty(&logs)?);
    }
    print(&describe(&Vec::from_iter(logs.into_values()), args.limit))
}

fn describe(logs: &[SlowLog], limit: usize) -> String {
    let searches = SlowSearch::join(logs);
    let searches = searches.iter().map(|s| (s.span.end_us, s.span.ms(), search_row(s)));
    let stalls = logs.iter().flat_map(|log| &log.stalls).map(|s| (s.end_us, s.ms, stall_row(s)));
    let searches = section("Slow or failed searches", SEARCH_HEADER, searches.collect(), limit);
    let stalls = section("Stalls of search threads", STALL_HEADER, stalls.collect(), limit);
    format!("{searches}\n\n{stalls}")
}

/// A table of the longest rows, in the order of time. Each row comes with its end and its length.
fn section(
    title: &str,
    header: &str,
    mut rows: Vec<(u64, f64, Vec<String>)>,
    limit: usize,
) -> String {
    let logged = rows.len();
    if logged == 0 {
        return format!("{title}: none.");
    }
    rows.sort_by(|(_, a_ms, _), (_, b_ms, _)| b_ms.total_cmp(a_ms));
    rows.truncate(limit);
    rows.sort_by_key(|&(end_us, ..)| end_us);
    let shown = rows.len();
    let text_columns = header.split(' ').take_while(|&name| name != "K" && name != "MS").count();
    let table = table(header, text_columns, rows.into_iter().map(|(.., row)| row));
    format!("{title}: the longest {shown} of {logged}. Times of day are UTC.\n{table}")
}

fn search_row(search: &SlowSearch) -> Vec<String> {
    let (span, parts) = (search.span, search.parts());
    let mostly = match parts.iter().max_by(|a, b| a.2.total_cmp(&b.2)) {
        Some((part, Some(server), _)) => format!("{part} on {server}"),
        _ => "handoff".to_owned(),
    };
    let mut row = vec![time_of_day(span.end_us), span.server.to_string()];
    row.extend([&span.collection, &span.key, &span.filter, &span.outcome].map(String::clone));
    row.extend([
        mostly,
        span.k.to_string(),
        span.rung.map(|rung| rung.to_string()).unwrap_or_default(),
    ]);
    let sum = |name| parts.iter().filter(|(part, ..)| *part == name).map(|(.., ms)| ms).sum();
    let sums = SearchParts::default().named().map(|(name, _)| sum(name));
    row.extend([span.ms()].into_iter().chain(sums).map(|ms| format!("{ms:.1}")));
    row
}

fn stall_row(Stall { server, thread, end_us, ms, cause, activity }: &Stall) -> Vec<String> {
    let cause = if activity.is_empty() { cause.clone() } else { format!("{cause} ({activity})") };
    vec![time_of_day(*end_us), server.to_string(), thread.to_string(), cause, format!("{ms:.1}")]
}

fn time_of_day(unix_us: u64) -> String {
    let (s, ms) = (unix_us / 1_000_000, unix_us / 1000 % 1000);
    format!("{:02}:{:02}:{:02}.{ms:03}", s / 3600 % 24, s / 60 % 60, s % 60)
}
