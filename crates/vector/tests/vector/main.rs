//! Tests of vectors, their codes and their formats. They share one binary so that it is linked once.

mod codes;
mod golden;
mod space;
