//! An upload that is cut is reported to the user, whatever has cut it.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, StopReason};
use tollgate_testkit::loopback::{TcpStream, connect};
use tollgate_testkit::{run_simulated_for, simulated};

use crate::endings::{client, pair};
use crate::proxies::socks;
use crate::world::{Act, World, content};

const SECOND: Duration = Duration::from_secs(1);
const SIZE: u64 = 700_000;
/// A little more than a site's socket takes.
const HUNG_SIZE: usize = 140_000;

/// Its application has closed, and its site has read nothing.
async fn closed_upload(client: &Client) -> TcpStream {
    let (mut application, site) = pair(client).await;
    application.write_all(&content(SIZE)).await.unwrap();
    drop(application);
    sleep(SECOND).await;
    site
}

#[simulated]
async fn the_next_start_reports_an_upload_that_a_kill_has_cut_and_no_other() {
    for (is_bypassed, is_read) in [(false, false), (true, false), (false, true), (true, true)] {
        let world = World::new(&[true]).await;
        let killed = client(&world, is_bypassed).await;
        let mut site = closed_upload(&killed).await;
        if is_read {
            site.read_to_end(&mut Vec::new()).await.unwrap();
            sleep(SECOND).await;
        }
        drop(killed);
        let next = client(&world, is_bypassed).await;
        assert_eq!(next.status().cut_uploads, u64::from(!is_read), "bypassed: {is_bypassed}");
        next.stop().await.unwrap();
        next.check_uploads().unwrap();
        drop(next);
        assert_eq!(client(&world, is_bypassed).await.status().cut_uploads, 0);
    }
}

#[simulated]
async fn a_running_client_reports_uploads_whose_exit_is_lost_and_its_stop_succeeds() {
    let mut world = World::new(&[true]).await;
    let client = client(&world, false).await;
    let _site = closed_upload(&client).await;
    // This one's close is queued behind its upload.
    let (mut blocked, _other_site) = pair(&client).await;
    while timeout(SECOND, blocked.write(&[0; 10_000])).await.is_ok() {}
    drop(blocked);
    let _idle = pair(&client).await;
    world.kill(0).await;
    sleep(120 * SECOND).await;
    assert_eq!(client.status().cut_uploads, 2);
    client.stop_for(StopReason::Quit, sleep(SECOND)).await.uploads.unwrap();
}

#[simulated]
async fn a_closed_message_whose_connection_never_opens_is_reported_and_a_hello_is_not() {
    let world = World::new(&[true]).await;
    let client = client(&world, false).await;
    *world.relays[0].conduct.act.lock() = Act::Hesitate;
    for said in [&b"\x16\x03\x01\0\x04\x01\0\0\0"[..], b"", b"print this"] {
        socks(&client, 80, said).await;
    }
    sleep(120 * SECOND).await;
    assert_eq!(client.status().cut_uploads, 1);
}

#[simulated]
async fn a_goodbye_that_a_closed_site_refuses_is_no_cut_upload() {
    for is_bypassed in [false, true] {
        let world = World::new(&[true]).await;
        let client = client(&world, is_bypassed).await;
        let (mut application, mut site) = pair(&client).await;
        application.write_all(&[0; 100_000]).await.unwrap();
        site.read_exact(&mut vec![0; 100_000]).await.unwrap();
        site.write_all(b"thanks").await.unwrap();
        drop(site);
        application.read_to_end(&mut Vec::new()).await.unwrap();
        for _ in 0..3 {
            application.write_all(b"goodbye").await.ok();
            sleep(SECOND / 20).await;
        }
        drop(application);
        sleep(10 * SECOND).await;
        assert_eq!(client.status().cut_uploads, 0, "bypassed: {is_bypassed}");
    }
}

#[simulated(and_real)]
async fn an_answered_upload_whose_site_then_resets_is_cut_only_if_the_site_lacks_some() {
    for (is_bypassed, is_read) in [(false, true), (true, true), (false, false), (true, false)] {
        let world = World::new(&[true]).await;
        let client = client(&world, is_bypassed).await;
        let (mut application, mut site) = pair(&client).await;
        site.reset_unless_shut_down().unwrap();
        let upload = content(if is_read { 100_000 } else { SIZE });
        application.write_all(&upload).await.unwrap();
        if is_read {
            site.read_exact(&mut upload.clone()).await.unwrap();
        }
        sleep(SECOND / 5).await;
        site.write_all(b"200").await.unwrap();
        // The application must close before its reset has come.
        let site = (!is_read).then_some(site);
        application.read_exact(&mut [0; 3]).await.unwrap();
        drop(application);
        sleep(SECOND / 5).await;
        drop(site);
        client.stop().await.ok();
        assert_eq!(client.status().cut_uploads, u64::from(!is_read), "bypassed: {is_bypassed}");
    }
}

/// Its application has sent this much and reset its connection, and its site has read nothing.
async fn reset_upload(client: &Client, size: u64) -> TcpStream {
    let (mut application, site) = pair(client).await;
    application.reset_unless_shut_down().unwrap();
    application.write_all(&content(size)).await.unwrap();
    application.flush().await.unwrap();
    site
}

#[simulated]
async fn a_reset_upload_to_a_hung_site_holds_a_stop_for_under_two_minutes() {
    for (is_bypassed, size) in [(false, 300_000), (false, SIZE), (true, 300_000)] {
        let world = World::new(&[true]).await;
        let client = client(&world, is_bypassed).await;
        let mut site = reset_upload(&client, size).await;
        let stop = client.stop_for(StopReason::Quit, std::future::pending());
        let report = timeout(120 * SECOND, stop).await.expect("it waits");
        assert_eq!(report.uploads.unwrap_err().0, 1);
        sleep(SECOND).await;
        let mut arrived = Vec::new();
        site.read_to_end(&mut arrived).await.unwrap_err();
        assert!(arrived.len() < size as usize, "it was kept");
    }
}

#[simulated]
async fn a_reset_upload_reaches_a_site_that_reads_it_for_minutes() {
    for is_bypassed in [false, true] {
        let world = World::new(&[true]).await;
        let client = client(&world, is_bypassed).await;
        let mut site = reset_upload(&client, SIZE).await;
        for _ in 0..SIZE / 20_000 {
            sleep(7 * SECOND).await;
            site.read_exact(&mut [0; 20_000]).await.unwrap();
        }
        assert_eq!(client.status().cut_uploads, 0, "bypassed: {is_bypassed}");
    }
}

#[simulated]
async fn last_words_that_a_bypassed_site_meets_with_silence_are_a_cut_upload() {
    let world = World::new(&[true]).await;
    let client = client(&world, true).await;
    let (mut application, mut site) = pair(&client).await;
    application.reset_unless_shut_down().unwrap();
    // All but 200 bytes fit in the site's socket.
    application.write_all(&[0; (128 << 10) + 200]).await.unwrap();
    sleep(SECOND).await;
    site.write_u8(1).await.unwrap();
    application.read_u8().await.unwrap();
    drop(application);
    sleep(120 * SECOND).await;
    assert_eq!(client.status().cut_uploads, 1);
}

/// Each connection takes the place of one of these, once there is no other.
async fn reset_uploads_give_way(is_bypassed: bool, count: usize) {
    let world = World::new(&[true]).await;
    let client = client(&world, is_bypassed).await;
    let mut sites = Vec::new();
    for _ in 0..count {
        let opened = timeout(15 * SECOND, pair(&client)).await;
        let (mut application, site) = opened.expect("there is no place");
        application.reset_unless_shut_down().unwrap();
        application.write_all(&[0; HUNG_SIZE]).await.unwrap();
        application.flush().await.unwrap();
        sites.push(site);
    }
    assert!(client.status().cut_uploads > 0, "the sites have taken everything");
}

#[simulated]
async fn reset_uploads_to_a_hung_site_give_way_at_an_exit() {
    reset_uploads_give_way(false, 800).await;
}

#[simulated]
async fn reset_uploads_to_a_hung_bypassed_site_give_way() {
    reset_uploads_give_way(true, 4120).await;
}

#[simulated]
async fn a_stop_delivers_an_upload_to_a_bypassed_site_or_counts_it() {
    for deadline in [3 * SECOND, 60 * SECOND] {
        let world = World::new(&[true]).await;
        let client = client(&world, true).await;
        let mut site = closed_upload(&client).await;
        let reading = async {
            sleep(8 * SECOND).await;
            site.write_all(b"go on").await.ok();
            sleep(SECOND).await;
            site.read_exact(&mut vec![0; SIZE as usize]).await
        };
        let (report, read) =
            tokio::join!(client.stop_for(StopReason::Quit, sleep(deadline)), reading);
        let is_in_time = deadline > 8 * SECOND;
        assert_eq!((report.uploads.is_ok(), read.is_ok()), (is_in_time, is_in_time));
    }
}

#[test]
fn an_exit_that_never_confirms_an_upload_does_not_hold_a_stop_for_ever() {
    run_simulated_for(8000 * SECOND, || Box::pin(stop_at_an_exit_that_never_confirms()));
}

async fn stop_at_an_exit_that_never_confirms() {
    let world = World::new(&[true]).await;
    let client = client(&world, false).await;
    *world.relays[0].conduct.act.lock() = Act::Ponder(100_000 * SECOND);
    let (_, mut application) = socks(&client, 80, b"").await;
    application.write_all(&content(100_000)).await.unwrap();
    drop(application);
    let stop = client.stop_for(StopReason::Quit, std::future::pending());
    assert_eq!(timeout(7200 * SECOND, stop).await.expect("it waits").uploads.unwrap_err().0, 1);
}

/// Only a real socket can outlive its client.
#[tokio::test(flavor = "multi_thread")]
async fn a_restart_closes_no_proxy_and_reports_the_upload_that_it_cuts() {
    let world = World::new(&[true]).await;
    let config = world.config();
    let old = world.client(config.clone(), 1).await;
    let (mut application, _site) = pair(&old).await;
    while timeout(SECOND, application.write(&[0; 10_000])).await.is_ok() {}
    drop(application);
    let proxy = old.addresses().http.unwrap();
    let report = old.stop_for(StopReason::Restart, sleep(2 * SECOND)).await;
    assert_eq!(report.uploads.unwrap_err().0, 1);
    drop(old);

    let mut waiting = connect(proxy).await.expect("the proxy has closed");
    let request = format!("CONNECT {} HTTP/1.1\r\n\r\n", world.origin);
    waiting.write_all(&[request.as_bytes(), &9u64.to_be_bytes()].concat()).await.unwrap();
    let new = world.client(config.clone(), 1).await;
    let mut answer = Vec::new();
    waiting.read_to_end(&mut answer).await.unwrap();
    assert!(answer.ends_with(&content(9)));
    assert_eq!(new.status().cut_uploads, 1);
    new.stop().await.unwrap();
    assert!(connect(proxy).await.is_err(), "a stop has left the proxy open");
}
