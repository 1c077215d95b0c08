//! A member's disk, and what can go wrong with it.
//!
//! Most members get a plain folder. One that is to lose power or run out of space gets a real ext4
//! file system on a loop device, so that the kernel, not a model, decides what was safe: a power cut
//! shuts the file system down without writing its journal or its dirty pages.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::libc;
use nix::mount::{MsFlags, mount, umount};
use nix::sched::{CloneFlags, unshare};
use rand::RngExt;

use crate::rng_seed::Prng;
use crate::tool;

const BLOCK: u64 = 4096;

/// Where one member keeps its files.
#[derive(Debug)]
pub struct Disk {
    home: PathBuf,
    own_file_system: bool,
}

impl Disk {
    /// Makes an empty disk under `home`: a file system of its own if it is given a size.
    pub fn new(home: PathBuf, size: Option<u64>) -> anyhow::Result<Self> {
        let disk = Self { home, own_file_system: size.is_some() };
        fs::create_dir_all(disk.root())?;
        if let Some(size) = size {
            File::create(disk.image())?.set_len(size)?;
            let lazy = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
            let image = disk.image().display().to_string();
            tool::run("mkfs.ext4", &["-q", "-b", "4096", "-m", "0", "-E", lazy, &image], "")?;
            disk.mount()?;
        }
        Ok(disk)
    }

    /// The member's data folder, for a disk under `home`.
    pub fn data_under(home: &Path) -> PathBuf {
        home.join("disk/data")
    }

    /// The data folder of the copy of it that the event in this place makes.
    pub fn twin_under(home: &Path, event: usize) -> PathBuf {
        home.join(format!("clone-{event}"))
    }

    /// The member's data folder.
    pub fn data(&self) -> PathBuf {
        Self::data_under(&self.home)
    }

    /// From this instant nothing more reaches the disk. Kill the member, then [`Self::power_on`].
    #[allow(unsafe_code, reason = "a file system is shut down by ioctl")]
    pub fn power_off(&self) -> anyhow::Result<()> {
        const SHUTDOWN: libc::Ioctl = 0x8004_587d;
        const WITHOUT_FLUSHING_THE_JOURNAL: u32 = 2;
        anyhow::ensure!(self.own_file_system, "{} is only a folder", self.home.display());
        let root = File::open(self.root())?;
        // SAFETY: the file is open, and the argument is a `u32` that outlives the call.
        if unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN, &WITHOUT_FLUSHING_THE_JOURNAL) } < 0 {
            return Err(std::io::Error::last_os_error()).context("cannot cut a disk's power");
        }
        Ok(())
    }

    /// Recovers the file system, as a boot would.
    pub fn power_on(&self) -> anyhow::Result<()> {
        // A program that another thread is starting holds copies of our files for an instant.
        for _ in 0..200 {
            match umount(&self.root()) {
                Err(nix::Error::EBUSY) => std::thread::sleep(std::time::Duration::from_millis(10)),
                unmounted => return unmounted.map_err(Into::into).and_then(|()| self.mount()),
            }
        }
        anyhow::bail!("{} is still in use", self.root().display())
    }

    /// Takes all the free space. Call it again to take what the member has freed since.
    pub fn fill(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.own_file_system, "{} is only a folder", self.home.display());
        let mut ballast = File::options().create(true).append(true).open(self.ballast())?;
        let mut step = 1 << 30;
        while step >= BLOCK as i64 {
            let length = ballast.metadata()?.len() as i64;
            if nix::fcntl::posix_fallocate(&ballast, length, step).is_err() {
                step /= 4;
            }
        }
        while ballast.write_all(&[0; BLOCK as usize]).is_ok() {}
        Ok(())
    }

    /// Gives the space back.
    pub fn free(&self) -> anyhow::Result<()> {
        // Deleting it would free nothing while a program that is being started holds a copy of it.
        File::create(self.ballast())?;
        Ok(())
    }

    /// Removes every copy of the data. A file system's room is free once it is no longer mounted.
    pub fn discard(&self) {
        let _ = fs::remove_file(self.image());
        let _ = fs::remove_dir_all(&self.home);
    }

    /// Keeps a copy of the data under a name. The member should be frozen meanwhile.
    pub fn back_up(&self, name: usize) -> anyhow::Result<()> {
        copy(&self.data(), &self.backup(name))
    }

    /// Replaces the data by a copy. With no such copy, it is as if there had been no data then.
    pub fn restore(&self, name: usize) -> anyhow::Result<()> {
        self.wipe()?;
        copy(&self.backup(name), &self.data())
    }

    /// Removes the data.
    pub fn wipe(&self) -> anyhow::Result<()> {
        match fs::remove_dir_all(self.data()) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Garbles blocks of the data. It picks a file first, so that small ones are hit as often as big.
    pub fn corrupt(&self, blocks: usize, luck: &mut Prng) -> anyhow::Result<()> {
        let mut files = Vec::new();
        list(&self.data(), &mut files)?;
        files.sort();
        for _ in (0..blocks).take_while(|_| !files.is_empty()) {
            let (path, length) = &files[luck.random_range(0..files.len())];
            let start = luck.random_range(0..length.div_ceil(BLOCK)) * BLOCK;
            let junk: Vec<u8> = (0..BLOCK.min(length - start)).map(|_| luck.random()).collect();
            File::options().write(true).open(path)?.write_all_at(&junk, start)?;
        }
        Ok(())
    }

    fn mount(&self) -> anyhow::Result<()> {
        let paths = [self.image(), self.root()].map(|path| path.display().to_string());
        // Without the second option, ext4 would cover for a missing sync before a rename.
        let options = "loop,noauto_da_alloc,noinit_itable,commit=30";
        tool::run("mount", &["-n", "-t", "ext4", "-o", options, &paths[0], &paths[1]], "").map(drop)
    }

    fn root(&self) -> PathBuf {
        self.home.join("disk")
    }

    fn image(&self) -> PathBuf {
        self.home.join("disk.ext4")
    }

    fn ballast(&self) -> PathBuf {
        self.root().join("ballast")
    }

    fn backup(&self, name: usize) -> PathBuf {
        self.home.join(format!("backup-{name}"))
    }
}

/// Gives the calling thread, and the processes that it starts, mounts of their own. Nobody else sees
/// them, and they go when those have.
pub fn keep_mounts_private() -> nix::Result<()> {
    const NONE: Option<&str> = None;
    unshare(CloneFlags::CLONE_NEWNS)?;
    mount(NONE, "/", NONE, MsFlags::MS_REC | MsFlags::MS_PRIVATE, NONE)
}

/// Copies a folder, if there is one.
pub fn copy(from: &Path, to: &Path) -> anyhow::Result<()> {
    let Ok(entries) = fs::read_dir(from) else { return Ok(()) };
    fs::create_dir_all(to)?;
    for entry in entries {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else if let Err(error) = fs::copy(entry.path(), target)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error.into());
        }
    }
    Ok(())
}

fn list(folder: &Path, files: &mut Vec<(PathBuf, u64)>) -> anyhow::Result<()> {
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let (path, about) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if about.is_dir() {
            list(&path, files)?;
        } else if about.len() > 0 {
            files.push((path, about.len()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its mounts are the test thread's own, and go with it.
    fn with_disk(test: impl FnOnce(&Disk) + Send) {
        let home = tempfile::tempdir().unwrap();
        let alone = || {
            keep_mounts_private().expect("this test needs root");
            let disk = Disk::new(home.path().to_owned(), Some(128 << 20)).unwrap();
            fs::create_dir(disk.data()).unwrap();
            test(&disk);
        };
        std::thread::scope(|scope| scope.spawn(alone).join()).unwrap();
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_loses_the_rest() {
        with_disk(|disk| {
            let mut log = File::create(disk.data().join("log")).unwrap();
            log.write_all(b"synced").and_then(|()| log.sync_all()).unwrap();
            log.write_all(b" and not").unwrap();
            fs::write(disk.data().join("new"), "never synced").unwrap();
            drop(log);
            disk.power_off().and_then(|()| disk.power_on()).unwrap();
            assert_eq!(fs::read(disk.data().join("log")).unwrap(), b"synced");
            assert_eq!(fs::read(disk.data().join("new")).unwrap_or_default(), b"");
        });
    }

    #[test]
    fn a_full_disk_refuses_a_byte_until_it_is_freed() {
        with_disk(|disk| {
            let write = || fs::write(disk.data().join("file"), "x").map_err(|error| error.kind());
            disk.fill().unwrap();
            assert_eq!(write(), Err(ErrorKind::StorageFull));
            disk.free().unwrap();
            assert_eq!(write(), Ok(()));
        });
    }
}
