//! The fake IPs that a TUN gives for names.
//!
//! A program may keep one for longer than the client runs. So they are given out in turn, and the turn is saved:
//! a kept address leads to its own name or to none, until all 65,536 have been used. No name is ever saved.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError};

/// Stand-ins are this, with any last 16 bits. No site is in the range for benchmarks (RFC 2544).
const PREFIX: [u8; 2] = [198, 19];
/// How many addresses each write to the disk reserves.
const BLOCK: u16 = 128;
const LABEL: &str = "next stand-in: ";

/// The names that applications have asked for.
pub struct StandIns {
    file: PathBuf,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    by_number: BTreeMap<u16, Named>,
    by_name: BTreeMap<Arc<str>, u16>,
    by_last_use: BTreeMap<u64, u16>,
    uses: u64,
    /// It is read at the first use.
    next: Option<u16>,
    reserved: u16,
}

struct Named {
    name: Arc<str>,
    last_use: u64,
}

impl StandIns {
    pub(crate) fn new(data: &Path) -> Self {
        Self { file: data.join("stand-ins"), table: Mutex::default() }
    }

    /// A new name has none if the turn cannot be saved.
    pub fn address_of(&self, name: &str) -> Option<Ipv4Addr> {
        let mut table = self.table.lock();
        let number = match table.by_name.get(name).copied() {
            Some(number) => number,
            None => {
                let number = table.add(name.into(), &self.file);
                number
                    .inspect_err(|error| tracing::warn!("a name cannot be resolved: {error}"))
                    .ok()?
            }
        };
        table.count_use(number);
        let [third, fourth] = number.to_be_bytes();
        Some(Ipv4Addr::new(PREFIX[0], PREFIX[1], third, fourth))
    }

    /// The name that an address stands for.
    pub fn name_of(&self, address: IpAddr) -> Option<String> {
        let IpAddr::V4(address) = address.to_canonical() else { return None };
        let number = u16::from_be_bytes(address.octets().strip_prefix(&PREFIX)?.try_into().ok()?);
        self.table.lock().count_use(number).map(str::to_owned)
    }
}

impl Table {
    /// Once all addresses are taken, the one that has gone unused for longest gives way.
    fn add(&mut self, name: Arc<str>, file: &Path) -> Result<u16, FileError> {
        let number = match self.by_last_use.first_key_value() {
            Some((_, &oldest)) if self.by_number.len() > u16::MAX.into() => oldest,
            _ => self.take_turn(file)?,
        };
        self.by_name.insert(name.clone(), number);
        if let Some(old) = self.by_number.insert(number, Named { name, last_use: 0 }) {
            self.by_name.remove(&old.name);
            self.by_last_use.remove(&old.last_use);
        }
        Ok(number)
    }

    fn count_use(&mut self, number: u16) -> Option<&str> {
        let named = self.by_number.get_mut(&number)?;
        self.uses += 1;
        self.by_last_use.remove(&std::mem::replace(&mut named.last_use, self.uses));
        self.by_last_use.insert(self.uses, number);
        Some(&named.name)
    }

    fn take_turn(&mut self, file: &Path) -> Result<u16, FileError> {
        let saved = || read_turn(&mut File::open(file).ok()?);
        let number = self.next.or_else(saved).unwrap_or_else(tollgate_runtime::random);
        if self.reserved == 0 {
            save_turn(file, number.wrapping_add(BLOCK))?;
            self.reserved = BLOCK;
        }
        self.reserved -= 1;
        self.next = Some(number.wrapping_add(1));
        Ok(number)
    }
}

fn read_turn(file: &mut File) -> Option<u16> {
    io::read_to_string(file.take(100)).ok()?.strip_prefix(LABEL)?.trim().parse().ok()
}

/// It overwrites an earlier turn in place, which a full disk allows.
fn save_turn(path: &Path, turn: u16) -> Result<(), FileError> {
    let text = format!("{LABEL}{turn:05}\n");
    let overwrite = || {
        let mut file = File::options().read(true).write(true).open(path)?;
        read_turn(&mut file).ok_or(io::ErrorKind::InvalidData)?;
        file.rewind()?;
        file.write_all(text.as_bytes())?;
        tollgate_runtime::sync(&file)
    };
    overwrite().or_else(|_| files::write(path, text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_address_of_an_earlier_run_is_given_to_another_name() {
        let folder = tempfile::tempdir().unwrap();
        let mut given = BTreeSet::new();
        for run in 0..20 {
            let names = StandIns::new(folder.path());
            for number in 0..2000 {
                assert!(
                    given.insert(names.address_of(&format!("{number}.{run}.example")).unwrap())
                );
            }
        }
    }

    #[test]
    fn a_name_in_use_keeps_its_address_through_a_flood_of_others() {
        let folder = tempfile::tempdir().unwrap();
        let names = StandIns::new(folder.path());
        let address = names.address_of("example.org").unwrap();
        for number in 0..200_000 {
            let other = names.address_of(&format!("{number}.example.net")).unwrap();
            assert_eq!(names.name_of(other.into()).unwrap(), format!("{number}.example.net"));
            assert_eq!(names.name_of(address.into()).unwrap(), "example.org");
        }
    }
}
