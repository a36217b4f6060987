//! The queries that this node is working on, so that a router can tell a long one from one that hangs.

use std::collections::HashMap;
use std::sync::Arc;

use freshet_host::Account;
use parking_lot::Mutex;

/// By the ids of their requests. Each entry lasts as long as its query does.
#[derive(Default)]
pub(crate) struct Running(Mutex<HashMap<u64, Arc<Account>>>);

/// One query's place among them.
pub(crate) struct Listed<'a> {
    running: &'a Running,
    request: u64,
    account: &'a Arc<Account>,
}

impl Running {
    pub(crate) fn list<'a>(&'a self, request: u64, account: &'a Arc<Account>) -> Listed<'a> {
        self.0.lock().insert(request, account.clone());
        Listed { running: self, request, account }
    }

    /// The [steps](Account::note_step) that a query has taken, unless it is not here.
    pub(crate) fn steps_of(&self, request: u64) -> Option<u32> {
        self.0.lock().get(&request).map(|account| account.steps())
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut running = self.running.0.lock();
        // A later attempt at the same request may have taken the place.
        if running.get(&self.request).is_some_and(|it| Arc::ptr_eq(it, self.account)) {
            running.remove(&self.request);
        }
    }
}
