//! The bulk builder's tests. They share one binary so that it is linked once.

mod build;
mod errands;
mod messages;
mod resume;
mod revise;
