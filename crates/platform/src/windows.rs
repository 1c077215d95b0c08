//! Private files and signals, on Windows.
//!
//! A private file has a protected access control list (one that inherits nothing from its folder)
//! naming only the user and the system.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::windows::fs::OpenOptionsExt;
use std::path::Path;

use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};
use windows_permissions::constants::{AceType, SeObjectType, SecurityInformation};
use windows_permissions::utilities::current_process_sid;
use windows_permissions::wrappers::{GetNamedSecurityInfo, SetSecurityInfo};
use windows_permissions::{LocalBox, SecurityDescriptor};

pub const HOW_TO_HIDE: &str = "run `icacls FILE /inheritance:r /grant:r %USERNAME%:F` on it";

/// The system and the administrators, who can take any file anyway.
const PRIVILEGED: [&str; 2] = ["S-1-5-18", "S-1-5-32-544"];
const GENERIC_WRITE: u32 = 0x4000_0000;
const WRITE_DAC: u32 = 0x0004_0000;
const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;

/// The file is not shared while it is open, so nobody can open it before its list is set.
pub fn open_private(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let mut file = options.access_mode(GENERIC_WRITE | WRITE_DAC).share_mode(0).open(path)?;
    let sddl = format!("D:P(A;;FA;;;{})(A;;FA;;;SY)", current_process_sid()?);
    let descriptor: LocalBox<SecurityDescriptor> = sddl.parse()?;
    let parts = SecurityInformation::Dacl | SecurityInformation::ProtectedDacl;
    SetSecurityInfo(
        &mut file,
        SeObjectType::SE_FILE_OBJECT,
        parts,
        None,
        None,
        descriptor.dacl(),
        None,
    )?;
    // An explicit access mode overrides `append`.
    file.seek(SeekFrom::End(0))?;
    Ok(file)
}

/// Each file has its own list, so the folder can keep the one that it inherits.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)
}

pub fn is_private(path: &Path) -> io::Result<bool> {
    // This names a missing file in the usual way.
    fs::metadata(path)?;
    let descriptor =
        GetNamedSecurityInfo(path, SeObjectType::SE_FILE_OBJECT, SecurityInformation::Dacl)?;
    // A file with no list is open to everyone.
    let Some(list) = descriptor.dacl() else { return Ok(false) };
    let user = current_process_sid()?.to_string();
    for entry in (0..list.len()).filter_map(|index| list.get_ace(index)) {
        let holder = entry.sid().map(ToString::to_string).unwrap_or_default();
        let is_trusted = holder == user || PRIVILEGED.contains(&holder.as_str());
        if entry.ace_type() != AceType::ACCESS_DENIED_ACE_TYPE && !is_trusted {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A new file already has its folder's list.
pub fn make_public(_: &File) -> io::Result<()> {
    Ok(())
}

pub fn open_folder_to_sync(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

pub fn stop_signal() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let mut interrupt = ctrl_c()?;
    let mut quit = ctrl_break()?;
    let mut close = ctrl_close()?;
    let mut shutdown = ctrl_shutdown()?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = quit.recv() => {}
            _ = close.recv() => {}
            _ = shutdown.recv() => {}
        }
    })
}
