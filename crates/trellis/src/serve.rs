//! `trellis serve`: one server. A flag beats the environment, which beats the TOML file.

use std::io::{self, IsTerminal};
use std::num::{NonZeroU8, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, process, thread};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde::Deserialize;
use tracing_subscriber::EnvFilter;
use trellis_server::Config;

const DEFAULT_LISTEN: &str = "127.0.0.1:7700";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: ServeSettings,
    /// A TOML file whose keys are the flags above, with `_` for `-`
    #[arg(long, env = "TRELLIS_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Go on from this server's replica of any partition whose other replicas' disks have all been emptied; writes that only those had are lost
    #[arg(long)]
    revive: bool,
    /// Do not wait for this server, which is gone for good, to confirm that this one's disk is not old; if it is old, saved writes may be lost
    #[arg(long = "without-witness", value_name = "SERVER", value_delimiter = ',')]
    without_witnesses: Vec<u32>,
    /// Exit when standard input closes, so as never to outlive the program that started this one
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ServeSettings {
    /// The directory for this server's data, which no other server may use
    #[arg(long, env = "TRELLIS_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
    /// The host:port for HTTP, gRPC and other servers [default: 127.0.0.1:7700]
    #[arg(long, env = "TRELLIS_LISTEN", value_name = "ADDR")]
    listen: Option<String>,
    /// The host:port that others use to reach it, if that is not --listen
    #[arg(long, env = "TRELLIS_ADVERTISE", value_name = "ADDR")]
    advertise: Option<String>,
    /// Servers of the cluster to join; with none, a new server founds a cluster
    #[arg(long, env = "TRELLIS_JOIN", value_name = "ADDR", value_delimiter = ',')]
    join: Vec<String>,
    /// This server's directory from `trellis certs`; with it, every connection needs TLS
    #[arg(long, env = "TRELLIS_TLS", value_name = "DIR")]
    tls: Option<PathBuf>,
    /// The file from `trellis key`; with it, every client needs an API key
    #[arg(long, env = "TRELLIS_KEYS", value_name = "FILE")]
    keys: Option<PathBuf>,
    /// Listen beyond loopback even without --tls and --keys
    #[arg(long, env = "TRELLIS_INSECURE")]
    insecure: bool,
    /// Domain names, such as a proxy's, by which browsers may reach a server that has no --keys
    #[arg(long, env = "TRELLIS_ALLOW_HOST", value_name = "NAME", value_delimiter = ',')]
    allow_host: Vec<String>,
    /// The most connections that the API keeps open; a new one then displaces the slowest [default: 10000]
    #[arg(long, env = "TRELLIS_MAX_CONNECTIONS", value_name = "N")]
    max_connections: Option<u32>,
    /// Write each line of the log as a JSON object
    #[arg(long, env = "TRELLIS_LOG_JSON")]
    log_json: bool,
    /// All that the process may use, such as 8GiB [default: half of the machine's]
    #[arg(long, env = "TRELLIS_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Its failure zone; a partition's replicas go to different zones where they can
    #[arg(long, env = "TRELLIS_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// Search threads [default: one for each core]
    #[arg(long, env = "TRELLIS_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Hard-link files from servers on this host instead of copying them
    #[arg(long, env = "TRELLIS_SHARE_FILES")]
    share_files: bool,
    /// How long a server may be silent before its replicas are rebuilt elsewhere [default: 300]
    #[arg(long, env = "TRELLIS_REBUILD_AFTER_S", value_name = "SECONDS")]
    rebuild_after_s: Option<u64>,
    /// How long every server must be able to read a newer format before the cluster uses it, after
    /// which no server can be rolled back [default: 600]
    #[arg(long, env = "TRELLIS_FINALIZE_AFTER_S", value_name = "SECONDS")]
    finalize_after_s: Option<u64>,
    /// Reads in flight for each search thread; raise it for a disk with a long latency [default: 8, and
    /// fewer with over 15 threads]
    #[arg(long, env = "TRELLIS_READ_DEPTH", value_name = "N")]
    read_depth: Option<NonZeroU8>,
    /// How much this server may fetch each second to rebuild a replica [default: 64MiB]
    #[arg(long, env = "TRELLIS_REBUILD_RATE", value_name = "SIZE")]
    rebuild_rate: Option<ByteSize>,
    /// How many vectors an idle server may reassign each second, for each search thread, when a
    /// collection's cells change; with 0 on every server they never change
    /// [default: 8000]
    #[serde(alias = "move_rate")]
    #[arg(long, alias = "move-rate", env = "TRELLIS_REASSIGN_RATE", value_name = "VECTORS")]
    reassign_rate: Option<u32>,
    /// Refuse writes once less than this is free [default: 2% of the disk, from 16MiB to 512MiB]
    #[arg(long, env = "TRELLIS_RESERVE_DISK", value_name = "SIZE")]
    reserve_disk: Option<ByteSize>,
}

pub fn run(args: Args) -> Result<()> {
    let file = args.config.as_deref().map(ServeSettings::read).transpose()?.unwrap_or_default();
    let log_json = args.settings.log_json || file.log_json;
    let (revive, without_witnesses) = (args.revive, args.without_witnesses);
    let config = Config { revive, without_witnesses, ..args.settings.over(file)? };
    let filter = EnvFilter::try_from_env("TRELLIS_LOG").unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // Without this a failed write to the log would panic, so closing the terminal would end the
    // server.
    let log = log.log_internal_errors(false);
    if log_json {
        log.json().flatten_event(true).init();
    } else {
        log.with_ansi(io::stderr().is_terminal()).init();
    }
    if args.exit_with_stdin {
        thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            process::exit(0);
        });
    }
    trellis_server::log_fatal_signals()?;
    trellis_server::serve(config)
}

impl ServeSettings {
    fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// These settings, with `file` filling the gaps and the defaults filling the rest.
    fn over(self, file: Self) -> Result<Config> {
        let join = if self.join.is_empty() { file.join } else { self.join };
        // Accept a URL as well as `host:port`, because a URL is what users have at hand.
        let address = |peer: &String| {
            let without_scheme = peer.split_once("://").map_or(&**peer, |(_, rest)| rest);
            without_scheme.trim_end_matches('/').to_owned()
        };
        let bytes = |size: ByteSize| size.as_u64();
        let seconds = Duration::from_secs;
        Ok(Config {
            build_name: crate::BUILD_NAME.to_owned(),
            data_dir: self.data.or(file.data).context("give the data directory with --data")?,
            listen: self.listen.or(file.listen).unwrap_or_else(|| DEFAULT_LISTEN.to_owned()),
            advertise: self.advertise.or(file.advertise),
            join: join.iter().map(address).collect(),
            tls_dir: self.tls.or(file.tls),
            keys_file: self.keys.or(file.keys),
            insecure: self.insecure || file.insecure,
            allow_hosts: if self.allow_host.is_empty() { file.allow_host } else { self.allow_host },
            max_connections: self.max_connections.or(file.max_connections),
            zone: self.zone.or(file.zone),
            memory_bytes: self.memory.or(file.memory).map(bytes),
            threads: self.threads.or(file.threads).map(NonZeroUsize::get),
            share_files: self.share_files || file.share_files,
            rebuild_after: self.rebuild_after_s.or(file.rebuild_after_s).map(seconds),
            finalize_after: self.finalize_after_s.or(file.finalize_after_s).map(seconds),
            rebuild_bytes_per_s: self.rebuild_rate.or(file.rebuild_rate).map(bytes),
            read_depth: self.read_depth.or(file.read_depth),
            reassignments_per_s: self.reassign_rate.or(file.reassign_rate),
            reserved_disk_bytes: self.reserve_disk.or(file.reserve_disk).map(bytes),
            ..Config::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_beat_the_file_and_the_file_beats_the_defaults() {
        let file = "data = '/d'\nzone = 'a'\nmemory = '2GiB'\njoin = ['http://peer:1/']";
        let flags = ServeSettings { zone: Some("b".into()), ..ServeSettings::default() };
        let config = flags.over(toml::from_str(file).unwrap()).unwrap();
        assert_eq!((config.zone.as_deref(), config.memory_bytes), (Some("b"), Some(2 << 30)));
        assert_eq!((config.join, &*config.listen), (vec!["peer:1".to_owned()], DEFAULT_LISTEN));
    }

    #[test]
    fn the_files_that_the_guides_show_are_accepted() {
        let guides = [
            (include_str!("../../../docs/api.md"), "```toml\n", "```"),
            (include_str!("../../../docs/operations.md"), "<<END\n", "END\n"),
        ];
        for (guide, opening, closing) in guides {
            let (file, _) = guide.split_once(opening).unwrap().1.split_once(closing).unwrap();
            let config = ServeSettings::default().over(toml::from_str(file).unwrap()).unwrap();
            assert!(config.tls_dir.is_some() && config.keys_file.is_some(), "{file}");
        }
    }

    #[test]
    fn a_misspelt_key_is_refused() {
        assert!(toml::from_str::<ServeSettings>("memroy = '2GiB'").is_err());
    }
}
