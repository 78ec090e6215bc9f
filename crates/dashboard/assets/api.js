// Requests to the server's JSON API.

const REQUEST_TIMEOUT_MS = 60_000;

/** Returns an error that the page's address has caused. */
export function createAddressError(message) {
  return Object.assign(new Error(message), { status: 404 });
}

/** Omits the `parameters` that are undefined. */
export async function fetchJson(path, signal, parameters = {}) {
  const query = new URLSearchParams(
    Object.entries(parameters).filter(([, value]) => value !== undefined),
  );
  const signals = [signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)];
  const response = await fetch(`api/${path}?${query}`, {
    signal: AbortSignal.any(signals),
    headers: { "gerdt-accept-preliminary": "1" },
  });
  if (response.ok) return response.json();
  if (response.status === 400) throw createAddressError("its filter, page or account is unknown");
  throw Object.assign(new Error(await response.text()), { status: response.status });
}
