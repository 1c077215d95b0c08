//! What operators do to stopped validators, as `docs/recovery.md` says: back up, restore, export and restart.
//!
//! These are the program's own procedures, on simulated disks. Only the key ceremony's messages are left out.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_engine::Founding;
use tollgate_engine::simulation::Image;
use tollgate_protocol::{EraProof, codec};
use tollgate_validator::{
    Backup, BackupError, CopiesFile, Disk, DiskFile, Exporter, Handover, MemoryDisk, OwnExport,
    Papers, Prior, Restart, Source, StartError, ceremony_digest,
};

use crate::IN_CALM;
use crate::cluster::{Cluster, Site, TERM_BLOCKS, key};
use crate::witnesses::{Witness, ids};

const HANDOVER: &str = "files/handover.bin";

/// A folder on another machine.
pub type BackupFolder = Arc<dyn Disk>;

/// What an export is made from, besides the data folder.
#[derive(Clone, Default)]
pub struct Sources {
    pub backup: Option<BackupFolder>,
    pub copies: Vec<Vec<u8>>,
    pub declares_loss: bool,
}

/// Backs a running validator up, as soon as it has a snapshot.
pub async fn make_backup(cluster: &Cluster, site: &Site) -> BackupFolder {
    let folder: BackupFolder = Arc::new(MemoryDisk::default());
    let settings = site.settings.lock().clone();
    let papers = Papers { founding_file: settings.founding.to_bytes(), ..Papers::default() };
    let outside: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
    outside.write(HANDOVER, &settings.handover.clone().unwrap_or_default());
    let succeeds = || {
        let source = Source {
            network: &settings.network(),
            data: &site.data(),
            history: cluster.history,
            witnesses: &site.choice.lock().clone(),
            papers: &papers,
            handover: Some(&DiskFile::new(&outside, HANDOVER)),
        };
        match source.back_up(folder.clone(), false) {
            Ok(report) => report.lacking.is_empty(),
            Err(
                BackupError::NoSnapshot
                | BackupError::BeforeWitnesses(_)
                | BackupError::Incomplete(_),
            ) => false,
            Err(error) => panic!("{error}"),
        }
    };
    cluster.simulation.expect("a backup", IN_CALM, succeeds).await;
    folder
}

/// Empties these validators' data folders. Each keeps its key, and the record beside that.
pub fn destroy(cluster: &Cluster, sites: &[Site]) {
    for site in sites {
        cluster.simulation.excuse(site.machine.id());
        site.machine.restore(Image::default());
    }
}

/// Has every validator take the handover from a backup of the present log, as if its own were lost.
pub fn put_back_handover(cluster: &Cluster, folder: &BackupFolder) {
    let backup = Backup::open(folder.clone()).unwrap();
    if backup.log() == cluster.network.log() {
        let outside: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        backup.copy_handover(&cluster.network, &DiskFile::new(&outside, HANDOVER)).unwrap();
        for site in &cluster.hosts {
            site.settings.lock().handover = outside.read(HANDOVER, 0, usize::MAX);
        }
    }
}

/// Restores a stopped validator whose data folder is empty.
pub fn restore_backup(cluster: &Cluster, site: &Site, folder: &BackupFolder) {
    let backup = Backup::open(folder.clone()).unwrap();
    let network = site.settings.lock().network();
    backup.check(&network, cluster.history, false).unwrap().restore(&site.data()).unwrap();
}

/// Exports from a stopped validator, and returns the handover file.
pub fn export(cluster: &Cluster, site: &Site, sources: &Sources) -> Result<Vec<u8>, StartError> {
    let settings = site.settings.lock().clone();
    let lifecycle = settings.lifecycle.clone().unwrap_or_default().exporting();
    site.settings.lock().lifecycle = Some(lifecycle.clone());
    let network = settings.network();
    let backup = sources.backup.clone().map(Backup::open).transpose()?;
    let open = |file: &Vec<u8>| CopiesFile::open("a file".into(), Cursor::new(file.clone()));
    let exporter = Exporter {
        network: &network,
        founding: &settings.founding,
        initial: &|| Ok(settings.initial_state(&network, cluster.genesis)),
        key: Some(&site.key),
        data: &site.data(),
        history: cluster.history,
        witnesses: site.choice.lock().clone(),
        prior: Prior::default(),
        backup: backup.as_ref(),
        copies: sources.copies.iter().map(open).collect::<Result<_, _>>()?,
        declares_loss: sources.declares_loss,
    };
    let exported = exporter.run()?;
    assert!(sources.declares_loss || exported.declaration.loss.is_none(), "a loss unasked");
    let mut file = Vec::new();
    exported.handover.write(&exported.ledger, &mut file).unwrap();
    let own = OwnExport { handover: exported.handover.digest(), declaration: exported.declaration };
    site.settings.lock().lifecycle = Some(lifecycle.exported(own));
    Ok(file)
}

/// Stops every validator and these witnesses, and has those export their copies.
pub fn gather_copies(cluster: &Cluster, witnesses: &[Witness]) -> Vec<Vec<u8>> {
    cluster.hosts.iter().for_each(|site| site.machine.kill());
    witnesses.iter().map(|witness| witness.export_copies(&cluster.network)).collect()
}

/// Holds the ceremony, which declares a loss only if an exporter has, and starts the founders and the witnesses.
pub fn restart(cluster: &Cluster, file: &[u8], founders: &[Site], witnesses: &[Witness]) {
    restart_without(cluster, file, founders, (&[], witnesses));
}

/// The same, where the `dropped` witnesses are started with the new network file too.
pub fn restart_without(
    cluster: &Cluster,
    file: &[u8],
    founders: &[Site],
    (dropped, witnesses): (&[Witness], &[Witness]),
) {
    let mut rest = file;
    let handover = Handover::read(&mut rest).unwrap();
    let restart = Restart::new(&handover, rest, ids(witnesses)).unwrap();
    let founding = found(founders, restart.draft().number.0);
    let own = |id| {
        let site = founders.iter().find(|site| site.machine.id() == id).unwrap();
        let lifecycle = site.settings.lock().lifecycle.clone().unwrap_or_default();
        assert!(lifecycle.may_take(restart.handover()) || lifecycle.export().is_none());
        Some((site, lifecycle.export()?.declaration.clone()))
    };
    let survivors = Vec::from_iter(founding.validators().into_iter().map(own));
    let remark = |own: &Option<(_, _)>| own.as_ref().map(|(_, it)| codec::encode(it));
    let remarks = Vec::from_iter(survivors.iter().map(|own| remark(own).unwrap_or_default()));
    let era = restart.era(&founding, &remarks);
    let is_declared = survivors.iter().flatten().any(|(_, own)| own.loss.is_some());
    assert_eq!(era.restart.unwrap().lost.is_some(), is_declared);
    let approve = |(site, own): &(&Site, _)| restart.approve(&era, own, &site.key).unwrap();
    let mut approvals = Vec::from_iter(survivors.iter().flatten().map(approve));
    let ended = cluster.network.log();
    approvals.extend(
        dropped.iter().chain(witnesses).filter_map(|it| it.follow_restart(&cluster.network, &era)),
    );

    let mut eras = restart.network().saved_eras().proofs;
    eras.push(EraProof { era, certificate: None, approvals });
    cluster.network.follow(&eras);
    assert_ne!(cluster.network.log(), ended, "nodes do not follow the restart");
    for site in founders {
        let mut settings = site.settings.lock();
        // A founder that had nothing to export from deletes its record, as the ceremony says.
        let lifecycle = settings.lifecycle.take().filter(|own| own.export().is_some());
        let ceremony = ceremony_digest(&founding.to_bytes());
        settings.lifecycle = Some(lifecycle.unwrap_or_default().founded(ceremony));
        settings.eras.clone_from(&eras);
        settings.founding = founding.clone();
        settings.handover = Some(file.to_vec());
        *site.choice.lock() =
            tollgate_validator::WitnessChoice { founding: ids(witnesses), configured: None };
        cluster.simulation.excuse(site.machine.id());
    }
    founders.iter().for_each(|site| site.machine.boot());
}

/// Waits until these validators say that they need their operators, and how to go on.
pub async fn assert_halt(cluster: &Cluster, sites: &[Site]) {
    let says_so = |site: &Site| {
        let status = site.status();
        let names_the_way =
            status.problem.is_some_and(|it| it.contains("tollgate validator export"));
        status.phase == "needs_operator" && names_the_way
    };
    let all_say_so = || sites.iter().all(says_so);
    cluster.simulation.expect("a halt that says so", Duration::from_secs(700), all_say_so).await;
}

/// The whole way out. The `exporters` must come to the same handover, and every machine is a founder.
pub fn take_the_way_out(
    cluster: &Cluster,
    exporters: &[Site],
    backup: Option<&BackupFolder>,
    (keepers, next_witnesses): (&[Witness], &[Witness]),
) {
    let copies = gather_copies(cluster, keepers);
    let sources = Sources { backup: backup.cloned(), copies, declares_loss: false };
    let files =
        Vec::from_iter(exporters.iter().map(|site| export(cluster, site, &sources).unwrap()));
    assert!(files.iter().all(|file| *file == files[0]), "the exports differ");
    restart(cluster, &files[0], &cluster.hosts, next_witnesses);
}

/// A ceremony takes seconds, so each is held once for all runs.
fn found(founders: &[Site], era: u64) -> Founding {
    type Ceremony = (Vec<tollgate_protocol::ValidatorId>, u64);
    static HELD: Mutex<BTreeMap<Ceremony, Founding>> = Mutex::new(BTreeMap::new());
    let keys = Vec::from_iter(founders.iter().map(|site| site.key.clone()));
    let hold = || Founding::seeded(&keys, key(200 + era as usize).seed()).unwrap();
    let ceremony = (keys.iter().map(|key| key.id()).collect(), era);
    HELD.lock().entry(ceremony).or_insert_with(hold).clone().with_term_blocks(TERM_BLOCKS)
}
