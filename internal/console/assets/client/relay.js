import { Account } from "./account.js";
import { captureError, isTemporary, RelayError } from "./errors.js";
import { MachineSet } from "./machines.js";
import { sleep } from "./timers.js";
import { generateToken, hashToken } from "./tokens.js";
const requestTimeoutMillis = 15000;
const maxMoveURLs = 8;
const signUpTimeoutMillis = 45000;
const createUnreachableError = (cause) => new RelayError("The relay cannot be reached. Check your connection.", {}, cause);
/** fetch removes such a segment from a path, even if it is escaped. */
const isDotSegment = (name) => name === "." || name === "..";
function normalizeURL(url) {
    if (!/^https?:\/\/[^/]/i.test(url))
        throw new TypeError(`relay URL "${url}" must have the form http://HOST:PORT or https://HOST:PORT`);
    return new URL(url).href.replace(/\/+$/, "");
}
/** The client of one relay, which may be a group of machines. */
export class Relay {
    /** The URL that the client was created with. */
    url;
    #probeIntervalMillis;
    #fetch;
    #machines;
    #clockOffsetMillis = 0;
    constructor(url, { otherURLs = [], probeIntervalMillis = 1000, fetch = (...values) => globalThis.fetch(...values) } = {}) {
        const fetchHome = (machineURL, timeoutMillis) => this.#exchangeJSON(`${machineURL}/v1/home`, {}, timeoutMillis, new AbortController());
        this.url = normalizeURL(url);
        this.#probeIntervalMillis = probeIntervalMillis;
        this.#fetch = fetch;
        this.#machines = new MachineSet(this.url, otherURLs.map(normalizeURL), probeIntervalMillis, fetchHome);
    }
    /** Whether the relay is known to be a group of machines. */
    get isGroup() {
        return this.#machines.isGroup;
    }
    /** Returns the account that token opens. */
    async signIn(token) {
        const identity = await this.call("GET", "/v1/whoami", token);
        return new Account(this, identity.id, token, identity.token_id);
    }
    /**
     * Redeems an invitation, and repeats that for 45 s after a lost response or a temporary refusal. To survive its own crash,
     * an application stores token first, and calls again with the same arguments. Use the result's token: outside a secure
     * context the relay generates another, and a lost response then loses the invitation.
     */
    async signUp(handle, invite, token = generateToken()) {
        const request = { handle, invite, token_sha256: await hashToken(token) };
        for (const deadline = Date.now() + signUpTimeoutMillis;;) {
            const [created, error] = await captureError(this.call("POST", "/v1/signup", undefined, request));
            if (!error)
                return { token, ...created };
            if (!isTemporary(error) || Date.now() > deadline)
                throw error;
            await sleep(error.retryAfterMillis ?? 1000);
        }
    }
    /** Returns the URLs of a new home that are safe to use: without credentials or a query, and encrypted if this relay's is. */
    listNewHomeURLs({ movedToURLs }) {
        const pattern = this.url.startsWith("https:") ? /^https:\/\/[^/@?#\s\\]+(\/[^?#\s]*)?$/i : /^https?:\/\/[^/@?#\s\\]+(\/[^?#\s]*)?$/i;
        return movedToURLs.slice(0, maxMoveURLs).filter((url) => pattern.test(url) && URL.canParse(url)).map(normalizeURL);
    }
    /** Returns the new home that error names, at the first of its URLs to answer as that relay. It sends no token. */
    connectNewHome(error) {
        const connect = async (url) => {
            const candidate = new Relay(url, { fetch: this.#fetch, probeIntervalMillis: this.#probeIntervalMillis });
            const home = await candidate.call("GET", "/v1/home");
            if (!error.movedTo || !home.relay_id.startsWith(error.movedTo))
                throw new Error(`${url} belongs to another relay`);
            return candidate;
        };
        return Promise.any(this.listNewHomeURLs(error).map(connect)).catch((cause) => {
            throw new RelayError("The account has moved, and its new home does not answer.", {}, cause);
        });
    }
    /** Looks up any account of the active epoch, by its handle or ID. */
    getAddress(name) {
        return this.call("GET", `/v1/addresses${isDotSegment(name) ? "?handle=" : "/"}${encodeURIComponent(name)}`);
    }
    /** Returns a name of the same account that can be part of a path. */
    async resolvePathName(name) {
        return isDotSegment(name) ? (await this.getAddress(name)).id : name;
    }
    /** Returns the time on the relay's clock, which deadlines refer to, in the unit of Date.now. */
    getTime() {
        return Date.now() + this.#clockOffsetMillis;
    }
    /** Makes any request of the HTTP API, and rejects with a RelayError. Only an idempotent one is repeated, once, to reach another machine of a group. */
    async call(method, path, token, body, options = {}) {
        // fetch rejects most other characters in a header with the error that it gives for a network failure.
        if (/[^!-~]/.test(token ?? ""))
            throw new RelayError("The token is not valid: it has a space, or a character that is not printable ASCII.", { status: 401, code: "unauthorized" });
        const { timeoutMillis = requestTimeoutMillis, controller = new AbortController(), waitMillis, failureCount, isIdempotent = method === "GET", ...fetchOptions } = options;
        const request = { method, headers: token ? { Authorization: `Bearer ${token}` } : {}, body: body === undefined ? null : JSON.stringify(body), ...fetchOptions };
        const runRequest = (attempt, timing) => this.#machines.runRequest(attempt, timing, (url, handleResponse) => this.#exchangeJSON(url + path, request, timeoutMillis, attempt, handleResponse));
        if (!isIdempotent || options.controller)
            return runRequest(controller, { waitMillis, failureCount });
        const firstURL = this.#machines.url;
        const [result, error] = await captureError(runRequest(controller, { waitMillis, failureCount: failureCount ?? 0 }));
        if (!error)
            return result;
        if (this.#machines.url === firstURL && !(this.isGroup && controller.signal.aborted))
            throw error;
        return runRequest(new AbortController(), { waitMillis });
    }
    async #exchangeJSON(url, request, timeoutMillis, controller, handleResponse) {
        const startTimer = () => setTimeout(() => { controller.abort(); }, timeoutMillis);
        let timer = startTimer();
        const watchProgress = new TransformStream({
            transform(chunk, output) {
                clearTimeout(timer);
                timer = startTimer();
                output.enqueue(chunk);
            },
        });
        try {
            // A request can hold a token, so redirects are not followed.
            const response = await this.#fetch(url, { ...request, cache: "no-store", redirect: "error", signal: controller.signal });
            handleResponse?.();
            await this.#checkResponse(response);
            if (response.status === 204)
                return undefined;
            return (await new Response(response.body?.pipeThrough(watchProgress)).json());
        }
        catch (cause) {
            throw cause instanceof RelayError ? cause : createUnreachableError(cause);
        }
        finally {
            clearTimeout(timer);
        }
    }
    async #checkResponse(response) {
        const relayTime = response.headers.get("Hypermesh-Time");
        if (relayTime)
            this.#clockOffsetMillis = Date.parse(relayTime) - Date.now();
        if (response.headers.has("Hypermesh-Group"))
            this.#machines.markAsGroup(response.headers.get("Hypermesh-Machines"));
        if (response.ok)
            return;
        const refusal = (await response.json().catch(() => null))?.error;
        if (refusal)
            throw new RelayError(`The relay answered: ${refusal.message}.`, refusal);
        throw new RelayError(`A proxy answered with HTTP status ${response.status} in place of the relay.`, { status: response.status });
    }
}
