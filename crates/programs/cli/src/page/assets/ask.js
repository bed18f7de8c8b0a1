// Asks the process that served this page.

const token = document.querySelector("meta[name=token]").content;

// The node answers within a minute even during a handover.
const PATIENCE_MS = 90000;

// The node has made the change, but could not write it to its disk.
export const isUnsaved = (error) => error.status === 507;

export async function ask(what, body, patience_ms = PATIENCE_MS) {
  const headers = { "x-hivemesh-token": token, "content-type": "application/json" };
  const post = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const reply = await fetch(`/api/${what}`, { headers, signal: AbortSignal.timeout(patience_ms), ...post });
  // The node has started or stopped, and another page with a new token is served.
  if (reply.status === 403) location.reload();
  if (!reply.ok) throw Object.assign(new Error(await reply.text()), { status: reply.status });
  return reply.json();
}
