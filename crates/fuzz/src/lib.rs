//! Fuzz targets: plain functions over bytes, for all that Trellis reads from a socket or a disk.
//!
//! A target passes unless it panics, hangs or makes a huge allocation. The tests drive each with
//! seeded mutations of its samples, and `scripts/fuzz` drives them with libFuzzer. `lies` says
//! what is out of scope.

#[allow(unsafe_code)]
mod allocator;
mod api;
mod cluster;
mod disk;
mod edit;
mod formats;
mod import;
mod lies;
mod mutate;
mod peers;
mod story;

pub use allocator::Frugal;

use crate::edit::Edit;
use crate::lies::may_stop;

pub struct FuzzTarget {
    pub name: &'static str,
    /// Inputs to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

pub const TARGETS: &[FuzzTarget] = &[
    FuzzTarget {
        name: "control",
        samples: Edit::samples,
        run: |input| may_stop(peers::control, input),
    },
    FuzzTarget { name: "batons", samples: Edit::samples, run: peers::batons },
    FuzzTarget { name: "deliveries", samples: Edit::samples, run: import::deliveries },
    FuzzTarget { name: "json", samples: api::json_samples, run: api::json },
    FuzzTarget { name: "grpc", samples: api::grpc_samples, run: api::grpc },
    FuzzTarget { name: "socket", samples: api::socket_samples, run: api::socket },
    FuzzTarget { name: "files", samples: Edit::samples, run: disk::files },
    FuzzTarget { name: "log", samples: Edit::samples, run: |input| may_stop(disk::log, input) },
    FuzzTarget { name: "blobs", samples: Edit::samples, run: |input| may_stop(disk::blobs, input) },
    FuzzTarget {
        name: "enrolment",
        samples: Edit::samples,
        run: |input| may_stop(disk::enrolment, input),
    },
    FuzzTarget { name: "router", samples: formats::router_samples, run: formats::router },
    FuzzTarget { name: "fbin", samples: formats::fbin_samples, run: formats::fbin },
    FuzzTarget { name: "npy", samples: formats::npy_samples, run: formats::npy },
    FuzzTarget { name: "parquet", samples: formats::parquet_samples, run: formats::parquet },
];

impl FuzzTarget {
    pub fn named(name: &str) -> &'static Self {
        TARGETS.iter().find(|target| target.name == name).expect("one of the targets' names")
    }
}
