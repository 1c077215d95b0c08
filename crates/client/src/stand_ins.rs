//! The fake IPs that a TUN gives for names.
//!
//! A program may keep one for longer than the client runs. So they are given out in turn, and the turn is saved:
//! a kept address leads to its own name or to none, until all 65,536 have been used. No name is ever saved.
//!
//! Other devices, such as containers and a hotspot's, must not learn what the user has looked up. So they get their own
//! addresses, from their own blocks, and hers lead nowhere for them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_platform::files::{self, FileError};

/// Stand-ins are this, with any last 16 bits. No site is in the range for benchmarks (RFC 2544).
const PREFIX: [u8; 2] = [198, 19];
/// How many addresses each write to the disk reserves.
const BLOCK: u16 = 128;
const LABEL: &str = "next stand-in: ";
/// How long after a lookup its answer may still be on its way through a resolver's cache to a first connection.
const FRESH: Duration = Duration::from_secs(30);

/// Whose application looks a name up, or connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    /// This machine's.
    User,
    /// Any other device's.
    Guest,
}

/// The names that applications have asked for.
pub struct StandIns {
    file: PathBuf,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    by_number: BTreeMap<u16, Named>,
    by_name: BTreeMap<(Asker, Arc<str>), u16>,
    by_last_use: BTreeMap<u64, u16>,
    uses: u64,
    /// Where the next block begins. It is read at the first use.
    turn: Option<u16>,
    /// What is left of each one's block.
    reserved: BTreeMap<Asker, Vec<u16>>,
}

struct Named {
    asker: Asker,
    name: Arc<str>,
    last_use: u64,
    last_lookup: Instant,
    is_known_to_guests: bool,
}

impl StandIns {
    pub(crate) fn new(data: &Path) -> Self {
        Self { file: data.join("stand-ins"), table: Mutex::default() }
    }

    /// A new name has none if the turn cannot be saved.
    pub fn address_for(&self, asker: Asker, name: &str) -> Option<Ipv4Addr> {
        let mut table = self.table.lock();
        let name = Arc::from(name);
        let number = match table.by_name.get(&(asker, Arc::clone(&name))).copied() {
            Some(number) => number,
            None => {
                let number = table.add(asker, name, &self.file);
                number
                    .inspect_err(|error| tracing::warn!("a name cannot be resolved: {error}"))
                    .ok()?
            }
        };
        table.count_use(number)?.last_lookup = Instant::now();
        let [third, fourth] = number.to_be_bytes();
        Some(Ipv4Addr::new(PREFIX[0], PREFIX[1], third, fourth))
    }

    /// The same, for the user.
    pub fn address_of(&self, name: &str) -> Option<Ipv4Addr> {
        self.address_for(Asker::User, name)
    }

    /// The name that an address stands for, whoever looked it up.
    pub fn name_of(&self, address: IpAddr) -> Option<String> {
        Some(self.table.lock().count_use(number_of(address)?)?.name.to_string())
    }

    /// Whether a guest must be kept from this address, since it is a fake IP that no guest was given.
    ///
    /// If this machine `forwards_queries` for guests, their lookups pass for its own. They may then take up an address
    /// that has just been given out.
    pub fn is_kept_from_guests(
        &self,
        address: IpAddr,
        forwards_queries: impl FnOnce() -> bool,
    ) -> bool {
        let Some(number) = number_of(address) else { return false };
        let mut table = self.table.lock();
        let Some(named) = table.by_number.get_mut(&number) else { return true };
        named.is_known_to_guests =
            named.is_known_to_guests || named.last_lookup.elapsed() < FRESH && forwards_queries();
        !named.is_known_to_guests
    }
}

impl Table {
    /// Once all addresses are taken, the one that has gone unused for longest gives way.
    fn add(&mut self, asker: Asker, name: Arc<str>, file: &Path) -> Result<u16, FileError> {
        let is_full = self.by_number.len() > u16::MAX.into();
        let in_turn = if is_full { None } else { Some(self.take_turn(asker, file)?) };
        let free = in_turn.filter(|number| !self.by_number.contains_key(number));
        let number = free.or(self.by_last_use.values().next().copied()).expect("one is taken");
        self.by_name.insert((asker, name.clone()), number);
        let is_known_to_guests = asker == Asker::Guest;
        let named =
            Named { asker, name, last_use: 0, last_lookup: Instant::now(), is_known_to_guests };
        if let Some(old) = self.by_number.insert(number, named) {
            self.by_name.remove(&(old.asker, old.name));
            self.by_last_use.remove(&old.last_use);
        }
        Ok(number)
    }

    fn count_use(&mut self, number: u16) -> Option<&mut Named> {
        let named = self.by_number.get_mut(&number)?;
        self.uses += 1;
        self.by_last_use.remove(&std::mem::replace(&mut named.last_use, self.uses));
        self.by_last_use.insert(self.uses, number);
        Some(named)
    }

    fn take_turn(&mut self, asker: Asker, file: &Path) -> Result<u16, FileError> {
        let reserved = self.reserved.entry(asker).or_default();
        if let Some(number) = reserved.pop() {
            return Ok(number);
        }
        let saved = || read_turn(&mut File::open(file).ok()?);
        let first = self.turn.or_else(saved).unwrap_or_else(tollgate_runtime::random);
        let next = first.wrapping_add(BLOCK);
        save_turn(file, next)?;
        self.turn = Some(next);
        reserved.extend((1..BLOCK).rev().map(|step| first.wrapping_add(step)));
        Ok(first)
    }
}

fn number_of(address: IpAddr) -> Option<u16> {
    let IpAddr::V4(address) = address.to_canonical() else { return None };
    Some(u16::from_be_bytes(address.octets().strip_prefix(&PREFIX)?.try_into().ok()?))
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
    fn a_guests_addresses_do_not_tell_which_names_the_user_has_looked_up() {
        let folder = tempfile::tempdir().unwrap();
        let names = StandIns::new(folder.path());
        let ask = |name| number_of(names.address_for(Asker::Guest, name).unwrap().into()).unwrap();
        let first = ask("own.example");
        let hers = names.address_of("clinic.example").unwrap();
        let later = ["clinic.example", "other.example"].map(|name| ask(name).wrapping_sub(first));
        assert_eq!(later, [1, 2]);
        assert!(names.is_kept_from_guests(hers.into(), || false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_guest_of_this_machines_resolver_takes_up_only_an_address_that_was_just_given_out() {
        let folder = tempfile::tempdir().unwrap();
        let names = StandIns::new(folder.path());
        let [old, taken] = ["old", "taken"].map(|name| names.address_of(name).unwrap().into());
        assert!(!names.is_kept_from_guests(taken, || true));
        tokio::time::advance(Duration::from_secs(30)).await;
        assert!(!names.is_kept_from_guests(taken, || true));
        assert!(names.is_kept_from_guests(old, || true));
    }

    /// Open: see `journal/bugs/bug-clients4-7-guest-reads-lookups.md`.
    #[test]
    #[should_panic(expected = "a scan would find it")]
    fn a_guest_of_this_machines_resolver_cannot_reach_a_site_that_the_user_has_just_looked_up() {
        let folder = tempfile::tempdir().unwrap();
        let names = StandIns::new(folder.path());
        let hers = names.address_of("clinic.example").unwrap();
        assert!(names.is_kept_from_guests(hers.into(), || true), "a scan would find it");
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
