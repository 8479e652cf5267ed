const STALE_TIMEOUT_MS = 2500;

/**
 * Passes the result of `load` to `render`, now and `intervalMs` after each call ends, until `signal`
 * aborts or the request is invalid. After a success it loads again only while `isLive` holds.
 *
 * Calls `markStale` whenever the rendered result is no longer current: with the error of a failed
 * load, or without one if the load is slow or the tab is hidden.
 */
export async function startPolling({
  intervalMs,
  load,
  render,
  markStale,
  signal,
  isLive = () => true,
}) {
  let hasResult = false;
  const reportStale = (error) => signal?.aborted || markStale(error);
  const refreshResult = async () => {
    const timer = setTimeout(reportStale, STALE_TIMEOUT_MS);
    try {
      const result = await load();
      signal?.throwIfAborted();
      render(result);
    } finally {
      clearTimeout(timer);
    }
  };
  while (!signal?.aborted) {
    try {
      if (!hasResult || (isLive() && !document.hidden)) {
        hasResult = false;
        await refreshResult();
        hasResult = true;
      } else if (isLive()) {
        reportStale();
      }
    } catch (error) {
      reportStale(error);
      if (error.status === 400) {
        return;
      }
    }
    await waitForNextPoll(intervalMs);
  }
}

/** Also resolves when the tab becomes visible, because the timers of a hidden tab are throttled. */
function waitForNextPoll(intervalMs) {
  return new Promise((resolve) => {
    const timeout = AbortSignal.timeout(intervalMs);
    timeout.onabort = resolve;
    document.addEventListener("visibilitychange", resolve, { signal: timeout });
  });
}
