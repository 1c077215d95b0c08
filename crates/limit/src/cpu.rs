//! Limits the CPU time of unauthenticated peers' connections, by IP prefix.
//!
//! Refusing a request costs nearly as much as answering it, and pings, handshakes and pages are never
//! refused at all. So nothing here knows what a connection says. It is charged the time that its
//! tasks really take, and is dropped once its prefix has had its [allowance](Limit).

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::IpPrefix;

use crate::rate::Limit;

/// What a connection draws from its prefix at once, in nanoseconds. Accepting it costs as much.
const ADVANCE_NS: i64 = 100_000;

thread_local! {
    /// This thread's processor time when somebody was last charged for it.
    static CHARGED_NS: Cell<i64> = const { Cell::new(0) };
}

/// Every prefix's allowance, in microseconds of one core.
pub struct CpuLimit {
    limit: Limit<IpPrefix>,
    /// For [exempt](CpuAccount::exempt) connections.
    exempt: Limit<IpPrefix>,
    opened: Instant,
}

/// One connection's account. Clones share it.
#[derive(Clone)]
pub struct CpuAccount(Arc<Account>);

struct Account {
    cpu_limit: Arc<CpuLimit>,
    prefix: IpPrefix,
    balance_ns: AtomicI64,
    is_exempt: AtomicBool,
    over: CancellationToken,
}

/// A reader that fails once its account is closed. One poll of a task may read megabytes, so it is
/// charged as it goes. It must be read only within [`CpuAccount::run`].
pub struct ChargedReader<R>(pub CpuAccount, pub R);

impl CpuLimit {
    /// With so many microseconds a second for each prefix, and for all together.
    pub fn new(each_us_per_s: u32, all_us_per_s: u32) -> Arc<Self> {
        Arc::new(Self {
            limit: Limit::new(each_us_per_s, all_us_per_s),
            exempt: Limit::new(each_us_per_s, all_us_per_s),
            opened: Instant::now(),
        })
    }

    /// Lets a connection in on its prefix's allowance, if any is left.
    pub fn enter(self: &Arc<Self>, prefix: IpPrefix) -> Option<CpuAccount> {
        let advance_us = ADVANCE_NS as usize / 1000;
        let allowed = self.limit.allows(prefix, advance_us, self.opened.elapsed());
        allowed.then(|| self.enter_prepaid(prefix, Duration::ZERO))
    }

    /// Lets in a connection that has paid for so much time of its own.
    pub fn enter_prepaid(self: &Arc<Self>, prefix: IpPrefix, time: Duration) -> CpuAccount {
        let cpu_limit = self.clone();
        let balance_ns = nanoseconds(time).into();
        CpuAccount(Arc::new(Account {
            cpu_limit,
            prefix,
            balance_ns,
            is_exempt: false.into(),
            over: CancellationToken::new(),
        }))
    }

    /// Whether a prefix has used most of its allowance, so that a connection on it might not last.
    pub fn is_strained(&self, prefix: IpPrefix) -> bool {
        self.limit.is_strained(prefix, self.opened.elapsed())
    }
}

impl CpuAccount {
    /// Runs one of the connection's tasks, and charges for it, until it ends or the account is closed.
    pub async fn run<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        self.run_while(|| true, task).await
    }

    /// The same, but it is charged only while the condition holds.
    pub async fn run_while<T>(
        &self,
        is_charged: impl Fn() -> bool,
        task: impl Future<Output = T>,
    ) -> Option<T> {
        let mut task = pin!(task);
        let timed = poll_fn(|cx| {
            if !is_charged() {
                return task.as_mut().poll(cx);
            }
            CHARGED_NS.set(thread_time_ns());
            let polled = task.as_mut().poll(cx);
            if is_charged() {
                self.charge_thread();
            }
            polled
        });
        self.0.over.run_until_cancelled(timed).await
    }

    /// Charges for work that is done on another thread. False if that closes the account.
    pub fn charge(&self, work: Duration) -> bool {
        self.charge_ns(nanoseconds(work))
    }

    /// Counts a peer that has proved who it is apart from the rest, who then cannot use up its allowance.
    pub fn exempt(&self) {
        self.0.is_exempt.store(true, Relaxed);
    }

    /// Closes the account, and ends all its tasks.
    pub fn end(&self) {
        self.0.over.cancel();
    }

    /// Whether the account ran out of time, or was closed.
    pub fn is_over(&self) -> bool {
        self.0.over.is_cancelled()
    }

    fn charge_thread(&self) -> bool {
        let now = thread_time_ns();
        self.charge_ns(now - CHARGED_NS.replace(now))
    }

    fn charge_ns(&self, work_ns: i64) -> bool {
        let Account { cpu_limit, prefix, balance_ns, is_exempt, over } = &*self.0;
        if balance_ns.fetch_sub(work_ns, Relaxed) < work_ns {
            let drawn_ns = ADVANCE_NS - balance_ns.swap(ADVANCE_NS, Relaxed);
            let limit = if is_exempt.load(Relaxed) { &cpu_limit.exempt } else { &cpu_limit.limit };
            let now = cpu_limit.opened.elapsed();
            if !limit.is_open(*prefix, now) {
                over.cancel();
            }
            // Even what it cannot pay is owed, or one long poll on each new connection would be free.
            limit.charge(*prefix, drawn_ns.max(0) as usize / 1000, now);
        }
        !over.is_cancelled()
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ChargedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.1).poll_read(cx, buffer))?;
        if !self.0.charge_thread() {
            return Poll::Ready(Err(io::ErrorKind::QuotaExceeded.into()));
        }
        Poll::Ready(Ok(()))
    }
}

/// Unlike the time on the clock, it does not grow while a busy machine runs something else.
fn thread_time_ns() -> i64 {
    nanoseconds(tollgate_runtime::thread_cpu_time())
}

fn nanoseconds(time: Duration) -> i64 {
    time.as_nanos().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Computes for ever, and counts the milliseconds.
    async fn spin(spun_ms: &mut u32) {
        loop {
            let until = thread_time_ns() + 1_000_000;
            while thread_time_ns() < until {}
            *spun_ms += 1;
            tokio::task::yield_now().await;
        }
    }

    #[test]
    fn an_exempt_connection_keeps_one_allowance_when_the_total_is_used_up() {
        let cpu_limit = CpuLimit::new(100_000, 200_000);
        let flooder = cpu_limit.enter(IpPrefix::of([192, 0, 2, 9].into())).unwrap();
        flooder.charge(Duration::from_secs(2));
        let served_ms = |last: u8, is_exempt| {
            let prefix = IpPrefix::of([192, 0, 2, last].into());
            let account = cpu_limit.enter(prefix).unwrap();
            if is_exempt {
                account.exempt();
            }
            (0..10_000).take_while(|_| account.charge(Duration::from_millis(1))).count()
        };
        assert!(served_ms(1, false) < 100 && (450..1_000).contains(&served_ms(2, true)));
    }

    #[tokio::test]
    async fn a_prefix_that_has_had_its_time_gets_only_what_it_pays_for_and_others_lose_nothing() {
        let cpu_limit = CpuLimit::new(1, 1_000_000);
        let [greedy, other] = [1, 2].map(|last| IpPrefix::of([192, 0, 2, last].into()));
        let mut free_ms = 0;
        let mut paid_ms = 0;
        assert_eq!(cpu_limit.enter(greedy).unwrap().run(spin(&mut free_ms)).await, None);
        assert!(cpu_limit.is_strained(greedy) && cpu_limit.enter(greedy).is_none());
        let paid = cpu_limit.enter_prepaid(greedy, Duration::from_millis(20));
        paid.run(tokio::time::sleep(Duration::from_millis(50))).await.expect("waiting is free");
        assert_eq!(paid.run(spin(&mut paid_ms)).await, None);
        assert!(free_ms == 1 && (2..=20).contains(&paid_ms), "{free_ms}, {paid_ms}");
        assert!(!cpu_limit.is_strained(other) && cpu_limit.enter(other).is_some());
    }
}
