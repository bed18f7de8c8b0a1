use hivemesh_world::World;
use tokio::sync::mpsc;

use crate::CallError;

/// One host's results, each with its position among the calls that were asked for.
pub type Arrival<T> = Vec<(usize, Result<T, CallError>)>;

/// Calls in flight. They go on, and are recorded, even if this is dropped.
pub struct Replies<T> {
    receiver: mpsc::Receiver<Arrival<T>>,
    calls: usize,
    last_check: Option<LastCheck<T>>,
}

/// Looks over results as they are handed to the caller, which may be long after they came.
type LastCheck<T> = Box<dyn Fn(&mut Arrival<T>) + Send + Sync>;

/// The other end of [`Replies::relayed`].
pub struct ReplyRelay<T>(mpsc::Sender<Arrival<T>>);

impl<T> ReplyRelay<T> {
    pub fn send(&self, arrival: Arrival<T>) {
        drop(self.0.try_send(arrival));
    }

    /// Passes on the results of some of the calls, which have these `positions` among them all.
    pub fn pass_on(
        &self,
        positions: Vec<usize>,
        mut replies: Replies<T>,
    ) -> impl Future<Output = ()> + use<T> {
        let sender = self.0.clone();
        async move {
            while let Some(mut arrival) = replies.next().await {
                arrival.iter_mut().for_each(|(position, _)| *position = positions[*position]);
                drop(sender.try_send(arrival));
            }
        }
    }
}

impl<T> Replies<T> {
    /// Runs each message's exchange as a task of its own.
    pub(crate) fn spawn<F>(world: &World, calls: usize, exchanges: impl Iterator<Item = F>) -> Self
    where
        T: Send + 'static,
        F: Future<Output = Arrival<T>> + Send + 'static,
    {
        // There is room for every call to arrive alone, so sending never waits.
        let (sender, receiver) = mpsc::channel(calls.max(1));
        for exchange in exchanges {
            let sender = sender.clone();
            world.spawn_urgent(async move { drop(sender.try_send(exchange.await)) });
        }
        Self { receiver, calls, last_check: None }
    }

    /// The results of so many calls that are yet to be asked for, perhaps a few at a time.
    pub fn relayed(calls: usize) -> (ReplyRelay<T>, Self) {
        let (sender, receiver) = mpsc::channel(calls.max(1));
        (ReplyRelay(sender), Self { receiver, calls, last_check: None })
    }

    pub(crate) fn with_last_check(self, check: impl Fn(&mut Arrival<T>) + Send + Sync + 'static) -> Self {
        Self { last_check: Some(Box::new(check)), ..self }
    }

    fn checked(&self, mut arrival: Arrival<T>) -> Arrival<T> {
        self.last_check.iter().for_each(|check| check(&mut arrival));
        arrival
    }

    /// The next host's results, or `None` once all have come. Safe to cancel.
    pub async fn next(&mut self) -> Option<Arrival<T>> {
        self.receiver.recv().await.map(|arrival| self.checked(arrival))
    }

    /// Every call's result, in the order asked.
    pub async fn all(mut self) -> Vec<Result<T, CallError>> {
        let mut results: Vec<_> = (0..self.calls).map(|_| Err(CallError::Timeout)).collect();
        let mut arrived = Vec::new();
        while let Some(arrival) = self.receiver.recv().await {
            arrived.extend(arrival);
        }
        for (position, result) in self.checked(arrived) {
            results[position] = result;
        }
        results
    }
}
