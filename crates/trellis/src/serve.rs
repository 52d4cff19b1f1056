//! `trellis serve`: one server. A flag beats the environment, which beats the TOML file.

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::{env, fmt, fs, process, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tracing_appender::non_blocking::NonBlockingBuilder;
use tracing_subscriber::field::RecordFields;
use tracing_subscriber::filter::{EnvFilter, LevelFilter};
use tracing_subscriber::fmt::format::{DefaultFields, FormatFields, Writer};
use trellis_server::Config;

/// While this many lines of the log wait to be written, further ones are dropped.
const MAX_QUEUED_LINES: usize = 10_000;

#[derive(Parser)]
pub struct Args {
    #[command(flatten)]
    settings: Config,
    /// A TOML file whose keys are the flags above, with `_` for `-`, except --moved
    #[arg(long, env = "TRELLIS_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Exit when standard input closes, so as never to outlive the program that started this one
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
    /// Former flags, which are taken only to name the commands that replace them.
    #[arg(long, hide = true)]
    revive: bool,
    #[arg(long, hide = true)]
    without_witness: Vec<String>,
}

pub fn run(mut args: Args) -> Result<()> {
    ensure!(!args.revive, "start the server without --revive, and then run `trellis revive`");
    ensure!(
        args.without_witness.is_empty(),
        "start the server without --without-witness; if it then waits, `trellis status` prints the \
         `trellis end-wait` command that ends the wait"
    );
    if let Some(path) = &args.config {
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
        let file = read().with_context(|| format!("cannot use {}", path.display()))?;
        args.lay_over(file, env::args_os().skip(1));
    }
    let filter = log_filter(&env::var_os("TRELLIS_LOG").unwrap_or_default().to_string_lossy())
        .context("cannot use TRELLIS_LOG")?;
    // A thread of its own writes the log, so that a hung disk or a full pipe holds up no other.
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).lossy(true);
    let (queue, flush_at_exit) = queue.thread_name("log").finish(io::stderr());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(queue);
    // Without this a failed write to the log would panic, so closing the terminal would end the
    // server.
    let log = log.log_internal_errors(false);
    let log_json = args.settings.log_json;
    if log_json {
        log.json().flatten_event(true).init();
    } else {
        log.fmt_fields(OneLine).with_ansi(io::stderr().is_terminal()).init();
    }
    if args.exit_with_stdin {
        thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            process::exit(0);
        });
    }
    trellis_server::log_fatal_signals()?;
    match trellis_server::serve(args.settings, crate::BUILD_NAME) {
        Err(error) if log_json => {
            tracing::error!("{error:#}");
            drop(flush_at_exit);
            process::exit(1)
        }
        outcome => outcome,
    }
}

/// Escapes the control characters of a log's fields, so that no text from a client can begin a line of its own.
struct OneLine;

impl<'w> FormatFields<'w> for OneLine {
    fn format_fields<R: RecordFields>(&self, mut line: Writer<'w>, fields: R) -> fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        text.chars().try_for_each(|it| match it.is_control() || "\u{2028}\u{2029}".contains(it) {
            true => write!(line, "{}", it.escape_default()),
            false => line.write_char(it),
        })
    }
}

/// Reads levels such as `warn,trellis_node=debug`. Whatever they leave out is logged from `info` up,
/// and the error that ends the server always is.
fn log_filter(levels: &str) -> Result<EnvFilter> {
    let (mut general, mut modules) = ("info", vec![concat!(module_path!(), "=error")]);
    for level in levels.split(',').map(str::trim).filter(|level| !level.is_empty()) {
        // The library would take a misspelt level for the name of a module.
        ensure!(
            level.contains('=') || level.parse::<LevelFilter>().is_ok(),
            "`{level}` is not `error`, `warn`, `info`, `debug`, `trace`, `off` or `MODULE=LEVEL`"
        );
        if level.contains('=') { modules.push(level) } else { general = level }
    }
    Ok(EnvFilter::try_new(format!("{general},{}", modules.join(",")))?)
}

impl Args {
    /// Takes the settings from `file`, except those that `command` or the environment gives.
    fn lay_over(&mut self, file: Config, command: impl Iterator<Item = OsString>) {
        // A switch that is not given counts as off, and would undo the file's.
        let Config { alone, insecure, log_json, share_files, trust_old_log, .. } = file;
        self.settings = file;
        self.update_from(command);
        let is_unset = |variable| env::var_os(variable).is_none();
        self.settings.alone |= alone && is_unset("TRELLIS_ALONE");
        self.settings.insecure |= insecure && is_unset("TRELLIS_INSECURE");
        self.settings.log_json |= log_json && is_unset("TRELLIS_LOG_JSON");
        self.settings.share_files |= share_files && is_unset("TRELLIS_SHARE_FILES");
        self.settings.trust_old_log |= trust_old_log && is_unset("TRELLIS_TRUST_OLD_LOG");
    }
}

#[cfg(test)]
mod tests {
    use bytesize::ByteSize;

    use super::*;

    fn settings(command: &str, file: &str) -> Config {
        let command = || command.split(' ').map(OsString::from);
        let mut args = Args::parse_from(command());
        args.lay_over(toml::from_str(file).unwrap(), command());
        args.settings
    }

    #[test]
    fn flags_beat_the_file_which_fills_their_gaps() {
        let file =
            "zone = 'a'\nmemory = '2GiB'\njoin = ['a:1']\nallow_host = ['a']\ninsecure = true";
        let config = settings("serve --zone b --allow-host b --log-json --moved", file);
        assert_eq!((config.zone.as_deref(), config.memory), (Some("b"), Some(ByteSize::gib(2))));
        assert_eq!([config.join, config.allow_host], [["a:1"], ["b"]]);
        assert!(config.insecure && config.log_json && config.moved && !config.share_files);
    }

    #[test]
    fn no_misspelt_or_empty_level_turns_the_log_off() {
        let most = |levels| log_filter(levels).unwrap().max_level_hint().unwrap();
        let expected =
            [LevelFilter::INFO, LevelFilter::WARN, LevelFilter::DEBUG, LevelFilter::INFO];
        assert_eq!(["", "WARN", "warn, raft=debug", "raft=off"].map(most), expected);
        assert!(log_filter("warning").is_err() && log_filter("raft=loud").is_err());
    }

    #[test]
    fn a_server_is_alone_only_if_a_flag_or_the_file_says_so() {
        assert!(settings("serve --alone", "").alone && settings("serve", "alone = true").alone);
        assert!(!settings("serve", "").alone);
    }

    #[test]
    fn the_files_that_the_guides_show_are_accepted() {
        let guides = [
            (include_str!("../../../docs/api.md"), "```toml\n", "```"),
            (include_str!("../../../docs/operations.md"), "<<END\n", "END\n"),
        ];
        for (guide, opening, closing) in guides {
            let (file, _) = guide.split_once(opening).unwrap().1.split_once(closing).unwrap();
            let config = settings("serve", file);
            assert!(config.data.and(config.tls).and(config.keys).is_some(), "{file}");
        }
    }

    #[test]
    fn a_misspelt_key_is_refused_and_so_is_a_flag_that_is_meant_for_one_start() {
        for file in ["memroy = '2GiB'", "revive = true", "moved = true", "without_witness = [1]"] {
            assert!(toml::from_str::<Config>(file).is_err(), "{file}");
        }
    }
}
