//! When the small files that checkpoints leave are merged: layers of the graph, and segments.
//!
//! A record is read from just one file, so having many files does not slow searches. They are
//! merged only when the result is much larger than any of them, and so a byte is rewritten just two
//! or three times.

/// Files are merged when the result would be at least this many times as large as the largest of
/// them.
const MIN_GROWTH: f64 = 6.5;
/// With this many files, the merge with the best growth is made even if it falls short of
/// `MIN_GROWTH`, which files of very uneven sizes may never reach.
const MAX_FILES: usize = 32;

/// How many existing files to merge with a new file of `new_size`. They are taken from the front of
/// `sizes`.
pub(crate) fn how_many_to_merge(new_size: u64, sizes: &[u64]) -> usize {
    let (mut total, mut largest) = (new_size, new_size);
    let (mut due, mut best) = (0, (0.0, 0));
    for (count, &size) in (1..).zip(sizes) {
        (total, largest) = (total + size, largest.max(size));
        let growth = total as f64 / largest.max(1) as f64;
        if growth >= MIN_GROWTH {
            due = count;
        }
        if growth >= best.0 {
            best = (growth, count);
        }
    }
    if due == 0 && sizes.len() >= MAX_FILES { best.1 } else { due }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many times the mean byte is written, and the most files that there ever are.
    fn costs(sizes: impl Iterator<Item = u64>) -> (f64, usize) {
        let (mut files, mut written, mut most) = (Vec::new(), 0, 0);
        for new_size in sizes {
            let merged = files.drain(..how_many_to_merge(new_size, &files)).sum::<u64>();
            files.insert(0, merged + new_size);
            (written, most) = (written + files[0], most.max(files.len()));
        }
        (written as f64 / files.iter().sum::<u64>() as f64, most)
    }

    #[test]
    fn a_thousand_checkpoints_rewrite_little_and_leave_few_files() {
        let (writes, most) = costs((0..1000).map(|n| 100 + n * 7 % 40));
        assert!(writes < 4.1 && most < MAX_FILES, "{writes} writes, {most} files");
        let (writes, most) = costs((0..1000).map(|n| 1 << (n * 7 % 20)));
        assert!(writes < 8.0 && most <= MAX_FILES, "{writes} writes, {most} files");
    }
}
