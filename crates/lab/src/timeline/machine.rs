//! The kernel's running totals for this machine, ten times a second.

use std::fs::read_to_string;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::Timeline;

const PERIOD: Duration = Duration::from_millis(100);
/// The first five are in hundredths of a core-second. `stolen` went to the host's other tenants.
const COLUMNS: &str = "user,kernel,idle,iowait,stolen,runnable,received_bytes,sent_bytes,disk_ms,written_bytes,used_bytes";
const SECTOR: u64 = 512;

/// Follows the machine until what it returns is dropped.
pub fn follow_machine(path: &Path) -> io::Result<impl Sized + use<>> {
    let timeline = Timeline::open(path, COLUMNS)?;
    let wanted = Arc::new(());
    let is_wanted = Arc::downgrade(&wanted);
    std::thread::spawn(move || {
        while is_wanted.strong_count() > 0 {
            let files = ["/proc/stat", "/proc/net/dev", "/proc/diskstats", "/proc/meminfo"];
            let [stat, net, disks, memory] =
                files.map(|file| read_to_string(file).unwrap_or_default());
            if let Some(row) = row(&stat, &net, &disks, &memory) {
                timeline.add(format_args!("{}", row.map(|cell| cell.to_string()).join(",")));
            }
            std::thread::sleep(PERIOD);
        }
    });
    Ok(wanted)
}

/// Of several interfaces or disks it takes the busiest, since tunnels and partitions count the same bytes again.
fn row(stat: &str, net: &str, disks: &str, memory: &str) -> Option<[u64; 11]> {
    let named =
        |text: &str, name| text.lines().find_map(|line| line.strip_prefix(name)).map(numbers);
    let [user, nice, system, idle, iowait, irq, softirq, stolen] =
        *named(stat, "cpu ")?.first_chunk()?;
    let runnable = *named(stat, "procs_running")?.first()?;
    let busiest = |rows: &[Vec<u64>], column: usize| {
        rows.iter().filter_map(|row| row.get(column).copied()).max().unwrap_or(0)
    };
    let interfaces = net.lines().filter_map(|line| line.split_once(':'));
    let interfaces: Vec<_> = interfaces
        .filter(|(name, _)| name.trim() != "lo")
        .map(|(_, counts)| numbers(counts))
        .collect();
    let disks: Vec<_> = disks.lines().map(numbers).collect();
    let used_kib =
        named(memory, "MemTotal:")?.first()? - named(memory, "MemAvailable:")?.first()?;
    Some([
        user + nice,
        system + irq + softirq,
        idle,
        iowait,
        stolen,
        runnable,
        busiest(&interfaces, 0),
        busiest(&interfaces, 8),
        busiest(&disks, 11),
        busiest(&disks, 8) * SECTOR,
        used_kib << 10,
    ])
}

fn numbers(line: &str) -> Vec<u64> {
    line.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_column_comes_from_its_field_in_the_kernels_files() {
        let stat = "cpu  1 2 10 40 50 20 30 60 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\nprocs_running 7\n";
        let net = "Inter-| Receive\n  lo: 999 0 0 0 0 0 0 0 999 0\neth0: 100 0 0 0 0 0 0 0 200 0\ntun0: 90 0 0 0 0 0 0 0 180 0\n";
        let disks = " 254 0 vda 1 1 1 1 1 1 4 1 0 300 1\n 254 1 vda1 1 1 1 1 1 1 3 1 0 250 1\n";
        let memory = "MemTotal: 10 kB\nMemFree: 1 kB\nMemAvailable: 8 kB\n";
        assert_eq!(
            row(stat, net, disks, memory),
            Some([3, 60, 40, 50, 60, 7, 100, 200, 300, 2048, 2048])
        );
    }
}
