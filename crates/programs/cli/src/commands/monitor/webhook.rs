//! Posts alerts to the organiser's URL. That is often a secret, so it is never printed.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use ureq::Agent;
use ureq::http::Uri;

use super::alarms::{Alert, Event};

const POST_TIMEOUT: Duration = Duration::from_secs(15);
/// While the webhook is down, only so many of the newest alerts are kept for it.
const UNSENT_MAX: usize = 32;

pub struct Webhook {
    url: Uri,
    agent: Agent,
    unsent: VecDeque<Alert>,
}

impl Webhook {
    pub fn new(url: &str) -> Result<Self> {
        let url =
            url.trim().parse::<Uri>().ok().filter(|url| matches!(url.scheme_str(), Some("http" | "https")));
        let url = url.context("the webhook must be a whole URL that starts with https:// or http://")?;
        // A redirect would turn the post into a GET, which succeeds and tells nobody.
        let config = Agent::config_builder()
            .timeout_global(Some(POST_TIMEOUT))
            .max_redirects(0)
            .http_status_as_error(false);
        Ok(Self { url, agent: config.build().into(), unsent: VecDeque::new() })
    }

    /// A wrong URL shows now, and not on the night when it is needed.
    pub async fn greet(&self, run: &str) -> Result<()> {
        let words = "a monitor is watching the run, and will tell of its troubles here".into();
        let greeting = Alert { event: Event::Watching, is_over: false, words };
        self.post(run, &greeting)
            .await
            .map_err(|error| anyhow!("the webhook failed ({error}); check its URL"))
    }

    /// What can't be posted now is tried again at the next call, in order.
    pub async fn tell(&mut self, run: &str, news: Vec<Alert>) {
        self.unsent.extend(news);
        self.unsent.drain(..self.unsent.len().saturating_sub(UNSENT_MAX));
        while let Some(alert) = self.unsent.front() {
            if let Err(error) = self.post(run, alert).await {
                return eprintln!("Warning: the webhook failed ({error}), and will be tried again");
            }
            self.unsent.pop_front();
        }
    }

    async fn post(&self, run: &str, alert: &Alert) -> Result<()> {
        let text = format!("{run}: {}", alert.words);
        let body =
            json!({ "run": run, "event": alert.event, "over": alert.is_over, "text": text, "content": text });
        let request = self.agent.post(&self.url);
        let status = tokio::task::spawn_blocking(move || request.send_json(body)).await??.status();
        ensure!(status.is_success(), "it answered {status}");
        Ok(())
    }
}
