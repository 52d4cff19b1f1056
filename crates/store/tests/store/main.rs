//! The store's tests. They share one binary so that it is linked once.

mod batch_scan;
mod blobs;
mod checkpoints;
mod columns;
mod golden;
mod log;
mod payloads;
mod reading;
