//! Names the build after its version and its commit, for `--version` and `status`. Outside a clone,
//! set `TRELLIS_COMMIT` to have a commit shown.

use std::path::Path;
use std::process::Command;

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|out| out.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-env-changed=TRELLIS_COMMIT");
    let commit = std::env::var("TRELLIS_COMMIT").ok().or_else(|| {
        // Git appends to this file whenever HEAD comes to name another commit.
        let log = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
        if Path::new(&log).exists() {
            println!("cargo::rerun-if-changed={log}");
        }
        git(&["rev-parse", "--short=7", "HEAD"])
    });
    let suffix = commit.map(|commit| format!("+{commit}")).unwrap_or_default();
    println!("cargo::rustc-env=TRELLIS_BUILD_NAME={}{suffix}", env!("CARGO_PKG_VERSION"));
}
