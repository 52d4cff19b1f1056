// The calls that the page makes, all to the server that it came from. None changes anything.

const TIMEOUT_MS = 8000;
const SEARCH_DEADLINE_MS = 1000;

export class NeedsKey extends Error {}

export const setKey = (key) => sessionStorage.setItem("key", key.trim());
export const hasKey = () => sessionStorage.getItem("key") !== null;

async function call(path, body) {
  const response = await fetch(`v1/${path}`, {
    method: body ? "POST" : "GET",
    body,
    headers: hasKey() ? { Authorization: `Bearer ${sessionStorage.getItem("key")}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response;
  const { message } = (await response.json()).error;
  throw response.status === 401 ? new NeedsKey(message) : new Error(message);
}

export const cluster = async () => (await call("cluster")).json();

export const aliases = async () => (await (await call("aliases")).json()).aliases;

/** The first few thousand ids. */
async function firstIds(collection) {
  for (let from = 0; from !== null; ) {
    const { ids, next } = await (await call(`collections/${collection}/ids`, JSON.stringify({ from }))).json();
    if (ids.length > 0) return ids;
    from = next;
  }
  throw new Error(`${collection} is empty`);
}

const knownIds = new Map();

/** Searches for the neighbours of a stored vector, chosen at random. */
export async function tracedSearch(collection) {
  if (!knownIds.has(collection)) knownIds.set(collection, await firstIds(collection));
  const ids = knownIds.get(collection);
  const id = ids[Math.floor(Math.random() * ids.length)];
  const { points } = await (await call(`collections/${collection}/get`, JSON.stringify({ ids: [id] }))).json();
  if (points.length === 0) {
    knownIds.delete(collection);
    throw new Error(`id ${id} has just been deleted`);
  }
  const vectors = Object.entries({ "": points[0].vector, ...points[0].vectors });
  const [using, vector] = vectors.find(([, values]) => values?.length > 0) ?? [];
  if (!vector) throw new Error(`id ${id} has no dense vector`);
  const search = { vector, using: using || undefined, trace: true, deadline_ms: SEARCH_DEADLINE_MS };
  const reply = await call(`collections/${collection}/search`, JSON.stringify(search));
  return { id, ...(await reply.json()) };
}
