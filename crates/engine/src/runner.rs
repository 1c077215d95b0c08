//! Runs an engine on real sockets and files, on threads of its own.

use std::any::Any;
use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};
use std::{fs, io};

use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};

use crate::consensus::salvage::{LOG, Salvage, StoredLog};
use crate::failure::{Failure, panic_text};
use crate::monotonic::Monotonic;
use crate::net::{PreAuth, tcp};
use crate::shared::{Progress, Shared};
use crate::{
    Application, Config, Engine, Inbox, Log, MAX_PAYLOAD_BYTES, StartError, Stop, consensus, handle,
};

/// Enough for a large block to be hashed while votes are counted.
const THREADS: usize = 3;
/// A fresh log that is damaged again this soon points at the disk, or at a bug.
const TRUST_AFTER: Duration = Duration::from_secs(10);
/// More than it takes to open a log.
const SPARE_FILES: usize = 96;

const THREAD_NAME: &str = "engine";

/// The runtimes of the engines in this process.
static RUNTIMES: Mutex<Vec<Id>> = Mutex::new(Vec::new());

/// Starts an engine that listens for validators at `listen`, and keeps its files under `folder`.
///
/// If it finds those files damaged it moves them to `folder/damaged`, keeps the blocks that are whole, and fetches the rest again.
/// It runs until [`Engine::stop`], or until it [fails](Engine::stopped).
pub fn start(
    config: Config,
    listen: SocketAddr,
    folder: &Path,
    application: Arc<dyn Application>,
) -> Result<(Engine, Log, Inbox), StartError> {
    // Commonware would only panic, later and on another thread.
    TcpListener::bind(listen).map_err(|cause| StartError::Listen { address: listen, cause })?;
    fs::create_dir_all(folder)
        .map_err(|cause| StartError::Folder { path: folder.into(), cause })?;
    claim_panics();
    let shared = Shared::start(config, application)?;
    shared.mux.listen.get_or_init(|| listen);
    shared.spawn(crate::keys::deal(shared.clone()));
    let inner = shared.clone();
    let folder = folder.to_owned();
    let thread = std::thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
        let why = supervise(&inner, listen, &folder);
        if why != Stop::Requested {
            tracing::error!("{why}");
        }
        inner.finish(why);
    });
    thread.inspect_err(|_| shared.finish(Stop::Requested)).map_err(StartError::Thread)?;
    Ok(handle::ends(&shared))
}

/// Whether a release with another format has kept a log under `folder`. Ask before anything is written there.
pub fn is_of_another_format(folder: &Path) -> bool {
    let is_other = |partition: &str| {
        let format = partition.strip_suffix("-blocks-values");
        format.is_some_and(|format| format != consensus::FORMAT)
    };
    let partitions = fs::read_dir(folder.join(LOG)).into_iter().flatten().flatten();
    partitions.into_iter().any(|entry| is_other(&entry.file_name().to_string_lossy()))
}

/// The heights of the stored blocks. There are none if they cannot be read, which stops an engine there.
pub fn stored_blocks(stored: &dyn StoredLog) -> BTreeSet<u64> {
    Salvage::heights(stored).unwrap_or_default()
}

fn supervise(shared: &Arc<Shared>, listen: SocketAddr, folder: &Path) -> Stop {
    let log = folder.join(LOG);
    // As far back as a peer may need, to go on from this validator's snapshot.
    let oldest = shared.position.read(|at| at.height().saturating_sub(at.term_blocks().get()));
    let mut set_aside: Option<Instant> = None;
    loop {
        // Old damage is better found now than in the middle of a vote.
        let outcome = scrub(shared, folder, oldest).and_then(|()| {
            let outcome = catch_unwind(AssertUnwindSafe(|| run(shared, listen, log.clone())));
            shared.mux.attach(None);
            shared.marshal.set(None);
            shared.progress.set(Progress::default());
            outcome.unwrap_or_else(|panic| Err(diagnose(shared, folder, oldest, &*panic)))
        });
        match outcome {
            Ok(()) => return Stop::Requested,
            Err(Failure::Disk(why)) => return Stop::Disk(why),
            Err(Failure::InUse(why) | Failure::Other(why)) => return Stop::Failed(why),
            Err(Failure::Damaged(why))
                if set_aside.is_some_and(|at| at.elapsed() < TRUST_AFTER) =>
            {
                return Stop::Disk(why);
            }
            Err(Failure::Damaged(why)) => {
                if let Err(error) = check_writable(folder).and_then(|()| Salvage::set_aside(folder))
                {
                    return Stop::Disk(format!("{error} ({why})"));
                }
                tracing::warn!(why, "the log was damaged, and is set aside to be fetched again");
                set_aside = Some(Instant::now());
            }
        }
    }
}

/// Finds out whether the disk, or the files on it, explain a panic.
fn diagnose(shared: &Shared, folder: &Path, oldest: u64, panic: &(dyn Any + Send)) -> Failure {
    let why = panic_text(panic);
    if let Err(error) = check_writable(folder) {
        return Failure::Disk(format!("{error} ({why})"));
    }
    let log = folder.join(LOG);
    match scrub(shared, folder, oldest) {
        Ok(()) => Failure::Other(format!("{why} (the log in {} reads back well)", log.display())),
        Err(failure) => failure,
    }
}

/// Reads the log back, and gives it every block from `oldest` on that is whole anywhere in the folder.
fn scrub(shared: &Shared, folder: &Path, oldest: u64) -> Result<(), Failure> {
    let log = folder.join(LOG);
    check_spare_files(folder).map_err(Failure::of_disk)?;
    let partitions = partitions(&log).map_err(Failure::of_disk)?;
    Salvage::prepare(folder).map_err(Failure::of_disk)?;
    let config = runtime::Config::new().with_storage_directory(log);
    let scrub = async |context: runtime::Context| {
        consensus::scrub(context.child("scrub"), shared, &partitions).await?;
        let salvage = Salvage::read(&folder.to_owned(), oldest).map_err(Failure::of_disk)?;
        salvage.put_back(&context, &shared.position.get()).await?;
        Salvage::delete_spare(folder).map_err(Failure::of_disk)
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| runtime::Runner::new(config).start(scrub)));
    outcome.unwrap_or_else(|panic| Err(Failure::Other(panic_text(&*panic))))
}

/// Commonware keeps each partition in a folder of that name.
fn partitions(log: &Path) -> io::Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
    fs::create_dir_all(log)?;
    fs::read_dir(log)?.map(name).collect()
}

fn run(shared: &Arc<Shared>, listen: SocketAddr, log: PathBuf) -> Result<(), Failure> {
    let config = tcp::runtime_config().with_worker_threads(THREADS).with_storage_directory(log);
    runtime::Runner::new(config).start(|context| async move {
        RUNTIMES.lock().push(Handle::current().id());
        let mut preauth = PreAuth::new(shared.identity.clone(), shared.log.0, shared.host.clone());
        preauth.callers = shared.mux.callers.clone();
        let context = Monotonic::new(context, preauth);
        let mux = shared.mux.clone();
        let (transport, connections) = tcp::start(
            &context,
            &shared.identity,
            &shared.log.0,
            listen,
            &shared.mux.addresses,
            move |topic, from, body| mux.receive(topic, from, body),
        );
        shared.mux.attach(Some(transport));
        tokio::select! {
            biased;
            () = shared.stopping.until(|stopping| *stopping) => Ok(()),
            failure = consensus::run(context.child("consensus"), shared.clone()) => Err(failure),
            () = connections => Err(Failure::Other("the network stopped".into())),
        }
    })
}

/// Commonware reports a bad disk by panicking, and [`supervise`] deals with that. So those panics,
/// and no others, are kept from the process's own hook, which would end it.
fn claim_panics() {
    static CLAIMED: Once = Once::new();
    CLAIMED.call_once(|| {
        let others = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let in_engine = std::thread::current().name() == Some(THREAD_NAME)
                || Handle::try_current()
                    .is_ok_and(|runtime| RUNTIMES.lock().contains(&runtime.id()));
            if in_engine && panic.location().is_some_and(|at| at.file().contains("commonware-")) {
                tracing::warn!("{panic}");
            } else {
                others(panic);
            }
        }));
    });
}

/// Some of Commonware's panics drop their cause, and a good log must not be set aside for a full disk.
fn check_writable(folder: &Path) -> io::Result<()> {
    check_spare_files(folder)?;
    let probe = folder.join("probe");
    let written = fs::write(&probe, vec![1; 2 * MAX_PAYLOAD_BYTES])
        .and_then(|()| fs::File::open(&probe)?.sync_all());
    written.and(fs::remove_file(probe))
}

/// Commonware reports a folder that it could not open as a damaged or a missing one.
fn check_spare_files(folder: &Path) -> io::Result<()> {
    let opened: io::Result<Vec<_>> = (0..SPARE_FILES).map(|_| fs::File::open(folder)).collect();
    opened.map(drop)
}
