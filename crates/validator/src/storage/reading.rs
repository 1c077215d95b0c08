//! Tells a file that is missing from a read that has failed, and tries the latter again.

use std::io;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use tollgate_platform::files::{self, FileError};
use tollgate_platform::process::halt;

const PAUSE: Duration = Duration::from_millis(10);
/// A fault that outlasts these is the disk's.
const ATTEMPTS: u32 = 3;
/// About a minute.
const ATTEMPTS_WITHOUT_FILES: u32 = 6_000;

/// What `read` gives, or `None` if there is nothing at this path. A shortage of files says nothing of the disk, so it
/// is waited out, and stops the process if it lasts.
pub fn attempt<T>(
    path: &Path,
    mut read: impl FnMut(&Path) -> io::Result<T>,
) -> Result<Option<T>, FileError> {
    let mut failures = 0;
    let mut shortages = 0;
    loop {
        match read(path) {
            Ok(found) => return Ok(Some(found)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if files::is_out_of_files(&error) => {
                shortages += 1;
                if shortages == ATTEMPTS_WITHOUT_FILES {
                    halt(FileError::at(path)(error));
                }
            }
            Err(error) => {
                failures += 1;
                if failures == ATTEMPTS {
                    return Err(FileError::at(path)(error));
                }
            }
        }
        sleep(PAUSE);
    }
}

/// For bytes that are checked, and that others have too.
pub fn or_damaged<T>(path: &Path, read: impl FnMut(&Path) -> io::Result<T>) -> Option<T> {
    attempt(path, read).unwrap_or_else(|error| {
        tracing::warn!("a file cannot be read, and counts as damaged: {error}");
        None
    })
}

/// For what the caller would otherwise take for absent.
pub fn or_halt<T>(path: &Path, read: impl FnMut(&Path) -> io::Result<T>) -> Option<T> {
    attempt(path, read).unwrap_or_else(|error| halt(format_args!("cannot read {error}")))
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    const ENOENT: i32 = 2;
    const EIO: i32 = 5;
    const EMFILE: i32 = 24;

    fn after(errors: &[i32]) -> Result<Option<()>, FileError> {
        let mut errors = errors.iter().copied().map(io::Error::from_raw_os_error);
        attempt(Path::new("file"), |_| errors.next().map_or(Ok(()), Err))
    }

    #[test]
    fn neither_a_failed_read_nor_a_shortage_of_files_passes_for_a_missing_file() {
        assert!(matches!(after(&[ENOENT]), Ok(None)));
        assert!(matches!(after(&[EIO]), Ok(Some(()))));
        assert!(matches!(after(&[EMFILE; 10]), Ok(Some(()))));
        assert!(after(&[EIO; 10]).is_err());
    }
}
