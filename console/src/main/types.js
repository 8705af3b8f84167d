// The shapes of the API's replies, as docs/reference/api.md describes them.

/**
 * @typedef {{user: string, role: string}} Caller
 *
 * @typedef {{document: string, version: number, format: string, nodes: number, depth: number,
 *   chunks: number, sourceBytes: number, storedBytes: number, created: string}} Version
 * @typedef {{name: string, kind: string, count: number, complete: boolean, values: number,
 *   numbers: number, minimum: string | null, maximum: string | null}} Name
 * @typedef {{level: number, name: string | null, count: number, types: string[], sample: string,
 *   repeatsLevel?: number}} OutlineEntry
 * @typedef {{nodes: number, complete: boolean, entries: OutlineEntry[]}} Outline
 * @typedef {{id: string, state: string, failure?: string, rows: string, key: string,
 *   columns: string[], rowCount?: number, storedBytes?: number, uses: number,
 *   automatic: boolean}} Projection
 * @typedef {{from: number, to: number, elements: number}} DepthBand
 * @typedef {Version & {versions: number[], names: Name[], unlistedNodes: number,
 *   depths: DepthBand[]}} Description
 *
 * @typedef {{worker: string, tasks: number, retries: number, hedges: number, results: number,
 *   failures: number, millis: number}} Share
 * @typedef {{superstep: number, startMillis: number, millis: number, tasks: number,
 *   hedgedTasks: number, workerCount: number, workers: Share[]}} Superstep
 * @typedef {{superstep: number, tasks: number, doneTasks: number, millis: number,
 *   queued: boolean, timeline: Superstep[]}} Progress
 * @typedef {{supersteps: number, tasks: number, retriedTasks: number, hedgedTasks: number,
 *   relievedTasks: number, projections?: string[],
 *   summaryBytes: number, millis: number, queuedMillis: number, reused?: boolean,
 *   diskBytes: number, diskWaitMillis: number, timeline: Superstep[]}} Stats
 *
 * @typedef {{position: number, depth: number, kind: string, name: string,
 *   attributes: Record<string, string>, text: string, jsonType?: string,
 *   cut?: boolean}} NodeCell
 * @typedef {string | NodeCell | null} Cell
 * @typedef {{columns: string[], types: string[], cellTypes?: string[][], rows: Cell[][],
 *   offset: number, total: number}} Table
 *
 * @typedef {{id: string, document: string, version: number, query: string,
 *   versions?: {document: string, version: number}[]}} Heading
 * @typedef {Heading & {state: string, submitted: string, error?: string,
 *   unattended?: boolean}} PastQuery
 * @typedef {Heading & {state: "running", progress: Progress}} Running
 * @typedef {Heading & {state: "done", answer: string | Table, type: string, hints: string[],
 *   stats: Stats, abridgedParameters?: Record<string, string>,
 *   analysis?: {text: string}}} Done
 *
 * @typedef {{id: string, role: string, machine: string, rack: string, address: string,
 *   state: string, voter?: string, freeBytes: number}} Member
 * @typedef {{total: number, underReplicated: number, unavailable: number}} Chunks
 * @typedef {{summary: string, dataAtRisk: boolean, acceptsIngest: boolean, versions: number,
 *   catalog: {leader: string, voters: number, votersUp: number}, chunks: Chunks,
 *   queries: {running: number, queued: number}, nodes: Member[]}} Status
 */

/**
 * What a page is given. The signal fires when the user leaves it.
 *
 * @typedef {{api: import("./api.js").Api, parameters: URLSearchParams,
 *   downloads: import("./query/download.js").Downloads, signal: AbortSignal}} PageContext
 */

export {};
