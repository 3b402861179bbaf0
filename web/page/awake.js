/**
 * Keeps the screen on, which a browser does by itself only for a video element. It gives the lock up whenever the page is hidden.
 * @param {AbortSignal} [signal]
 */
export function keepAwake(signal) {
  const ask = async () => {
    const lock = await navigator.wakeLock?.request().catch(() => undefined);
    if (signal?.aborted) void lock?.release();
    else signal?.addEventListener("abort", () => lock?.release());
  };
  document.addEventListener("visibilitychange", () => document.hidden || ask(), { signal });
  void ask();
}
