// Asking the coordinator that served this page. The token travels in a header, and lives as long as the tab.

const PATIENCE_MS = 8000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

export class Refusal extends Error {
  /** `status` is 0 if there was no answer at all. */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

let skewS = 0;

/** Seconds by the coordinator's clock, which stamped every time that we show. */
export const now = () => Date.now() / 1000 + skewS;

/** Without TLS, whoever takes the port next gets what the tab keeps. A session key is of no use to them. */
export async function keyToKeep(typed) {
  return location.protocol === "https:" ? typed : (await get("/session", typed)).key;
}

/** Have the coordinator refuse what the tab has kept. False if it could not be told. */
export async function endSession(kept) {
  if (location.protocol === "https:") return true; // That is the token itself, which only an operator ends.
  const response = await fetch("/session", {
    method: "DELETE",
    headers: { Authorization: `Bearer ${kept}` },
    keepalive: true, // The tab may be closed next.
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => null);
  return Boolean(response?.ok);
}

export async function get(path, bearer = token.get()) {
  let response, body;
  try {
    response = await fetch(path, {
      headers: { Authorization: `Bearer ${bearer}` },
      cache: "no-store",
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    body = await response.json();
  } catch {
    throw new Refusal(0, "");
  }
  const skew = (Date.parse(response.headers.get("Date")) - Date.now()) / 1000;
  skewS = Math.abs(skew) > 3 ? skew : 0; // The header is only good to a second or two.
  if (!response.ok) throw new Refusal(response.status, body.detail);
  return body;
}
