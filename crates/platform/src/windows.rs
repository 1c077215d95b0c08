//! Private files, named pipes and signals, on Windows.
//!
//! A private file has a protected access control list (one that inherits nothing from its folder)
//! naming only the user and the system.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::windows::fs::OpenOptionsExt;
pub use std::os::windows::fs::symlink_file as symlink;
use std::os::windows::io::AsRawHandle;
use std::path::Path;

use tokio::net::windows::named_pipe::{
    ClientOptions, NamedPipeClient, NamedPipeServer, ServerOptions,
};
use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};
use tollgate_protocol::Digest;
use windows_permissions::constants::{AceType, SeObjectType, SecurityInformation};
use windows_permissions::utilities::current_process_sid;
use windows_permissions::wrappers::GetNamedSecurityInfo;
use windows_permissions::{LocalBox, SecurityDescriptor};
use windows_sys::Win32::Foundation::GENERIC_WRITE;
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, PROTECTED_DACL_SECURITY_INFORMATION, SetKernelObjectSecurity,
};
use windows_sys::Win32::Storage::FileSystem::{FILE_FLAG_BACKUP_SEMANTICS, WRITE_DAC};

pub const HOW_TO_HIDE: &str = "run `icacls FILE /inheritance:r /grant:r %USERNAME%:F` on it";
/// `ERROR_TOO_MANY_OPEN_FILES`.
pub const OUT_OF_FILES: &[i32] = &[4];

/// The system and the administrators, who can take any file anyway.
const PRIVILEGED: [&str; 2] = ["S-1-5-18", "S-1-5-32-544"];

/// The file is not shared while it is open, so nobody can open it before its list is set.
pub fn open_private(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let mut file = options.access_mode(GENERIC_WRITE | WRITE_DAC).share_mode(0).open(path)?;
    let sddl = format!("D:P(A;;FA;;;{})(A;;FA;;;SY)", current_process_sid()?);
    let descriptor: LocalBox<SecurityDescriptor> = sddl.parse()?;
    // `SetSecurityInfo` adds only the passing on of a list to a folder's contents, and under Wine it
    // merges the folder's list in although this one is protected.
    #[allow(unsafe_code, reason = "no safe wrapper has this call")]
    // SAFETY: the handle is open and the descriptor is valid until the call returns, which keeps neither.
    let is_set = unsafe {
        let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
        SetKernelObjectSecurity(file.as_raw_handle(), parts, descriptor.as_ptr().cast()) != 0
    };
    if !is_set {
        return Err(io::Error::last_os_error());
    }
    // An explicit access mode overrides `append`.
    file.seek(SeekFrom::End(0))?;
    Ok(file)
}

/// No command runs with more rights than the folder's owner has.
pub fn follow_no_link(options: &mut OpenOptions) -> &mut OpenOptions {
    options
}

pub fn try_lock(file: &File) -> Result<(), fs::TryLockError> {
    file.try_lock()
}

/// Each file has its own list, so the folder can keep the one that it inherits.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)
}

/// No command runs as another user than the node does.
pub fn inherit_owner(_: &File, _: &Path, _: &Path) -> io::Result<()> {
    Ok(())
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
pub fn free_bytes(_: &Path) -> Option<u64> {
    None
}

pub fn make_public(_: &File) -> io::Result<()> {
    Ok(())
}

/// A lock would keep every other process from reading the key.
pub fn open_key_to_lock(_: &Path) -> Option<File> {
    None
}

pub struct Listener {
    name: String,
    next: NamedPipeServer,
}

impl Listener {
    pub fn bind(path: &Path) -> io::Result<Self> {
        let name = pipe_name(path);
        Ok(Self { next: ServerOptions::new().first_pipe_instance(true).create(&name)?, name })
    }

    pub async fn accept(&mut self) -> io::Result<NamedPipeServer> {
        let connected = self.next.connect().await;
        let pipe = std::mem::replace(&mut self.next, ServerOptions::new().create(&self.name)?);
        connected.map(|()| pipe)
    }
}

pub async fn connect(path: &Path) -> io::Result<NamedPipeClient> {
    ClientOptions::new().open(pipe_name(path))
}

fn pipe_name(path: &Path) -> String {
    let digest = Digest::of("tollgate/pipe/1", &path.to_string_lossy().to_lowercase());
    format!(r"\\.\pipe\tollgate-{digest}")
}

pub fn open_folder_to_sync(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

pub fn hangup() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    Ok(std::future::pending())
}

pub fn stop_request() -> io::Result<impl Future<Output = &'static str> + Send + use<>> {
    let mut interrupt = ctrl_c()?;
    let mut quit = ctrl_break()?;
    let mut close = ctrl_close()?;
    let mut shutdown = ctrl_shutdown()?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => "CTRL_C_EVENT",
            _ = quit.recv() => "CTRL_BREAK_EVENT",
            _ = close.recv() => "CTRL_CLOSE_EVENT",
            _ = shutdown.recv() => "CTRL_SHUTDOWN_EVENT",
        }
    })
}
