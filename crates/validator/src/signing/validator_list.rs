//! Keeps the list of validators certified, so that nodes need take no one validator's word for it.

use std::sync::Arc;

use tollgate_engine::Watch;
use tollgate_protocol::{Certified, ValidatorList};

use crate::context::Context;

pub struct ListSigner {
    context: Arc<Context>,
    newest: Watch<Option<Certified<ValidatorList>>>,
}

impl ListSigner {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let this = Arc::new(Self { context, newest: Watch::default() });
        this.context.spawn(this.clone().certify());
        this
    }

    /// The last list that was certified. It waits for the first.
    pub async fn newest(&self) -> Certified<ValidatorList> {
        self.newest.find(Option::clone).await
    }

    pub fn endorses(&self, list: &ValidatorList) -> bool {
        self.context.progress.read(|progress| *progress.list == *list)
    }

    async fn certify(self: Arc<Self>) {
        let Context { progress, engine, .. } = &*self.context;
        loop {
            progress.until(|_| engine.status().caught_up).await;
            let list = progress.read(|now| now.list.clone());
            let sign = async {
                self.newest.set(Some(engine.sign(ValidatorList::clone(&list)).await));
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = progress.until(|now| now.list != list) => {}
                () = sign => {}
            }
        }
    }
}
