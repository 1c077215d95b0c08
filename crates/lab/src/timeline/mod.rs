//! Tables of when things happened in a run of the full form, from which `scripts/where-time-goes` makes its report.
//!
//! Each is a CSV file whose first column is the run's common clock, in milliseconds. Rows are written as they
//! come, so a run that has to be stopped can be read too.

mod machine;
mod stages;

use std::fmt::Arguments;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

pub use self::machine::follow_machine;
pub use self::stages::follow_stages;
use crate::libc_shim::true_time;

/// One table. Clones add to the same file.
#[derive(Clone)]
pub struct Timeline(Arc<Mutex<BufWriter<File>>>);

impl Timeline {
    const FLUSH_EVERY: Duration = Duration::from_secs(1);

    /// Goes on with the table in this file, or begins it.
    pub fn open(path: &Path, columns: &str) -> io::Result<Self> {
        let mut file = File::options().create(true).append(true).open(path)?;
        if file.metadata()?.len() == 0 {
            writeln!(file, "ms,{columns}")?;
        }
        let file = Arc::new(Mutex::new(BufWriter::new(file)));
        let flushed = Arc::downgrade(&file);
        std::thread::spawn(move || Self::keep_flushed(&flushed));
        Ok(Self(file))
    }

    /// Adds a row, dated now. A full disk is one of the lab's faults, and only loses the row.
    pub fn add(&self, cells: Arguments) {
        // One write for each row, so that a kill cannot leave half of it.
        let row = format!("{},{cells}\n", true_time().0);
        self.0.lock().write_all(row.as_bytes()).ok();
    }

    fn keep_flushed(file: &Weak<Mutex<BufWriter<File>>>) {
        while file.upgrade().map(|file| file.lock().flush()).is_some() {
            std::thread::sleep(Self::FLUSH_EVERY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_validator_goes_on_with_its_table() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table.csv");
        for life in 0..2 {
            let timeline = Timeline::open(&path, "life").unwrap();
            timeline.add(format_args!("{life}"));
            timeline.0.lock().flush().unwrap();
        }
        let text = std::fs::read_to_string(path).unwrap();
        let cells: Vec<_> = text.lines().map(|line| line.split_once(',').unwrap().1).collect();
        assert_eq!(cells, ["life", "0", "1"]);
    }
}
