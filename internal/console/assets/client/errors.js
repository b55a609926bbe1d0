/** A proxy can answer with these while it has no route to a stopped relay. */
const noRouteStatuses = [404, 405, 408, 421];
/** If a relay refuses a send with one of these, it has refused an identical one just before too. */
const repeatableStatuses = [400, 404, 409, 413];
/** A browser repeats a POST by itself if a reused connection closes before the response. Only Node.js is known not to. */
function mayRepeatRequests() {
    const { process } = globalThis;
    return "document" in globalThis || !process?.versions?.undici;
}
/** A failed request. Without a `status` no response has arrived, and without a `code` the relay did not send it. */
export class RelayError extends Error {
    status;
    code;
    retryAfterMillis;
    /** The start of the ID of the relay that the account has moved to. */
    movedTo;
    /** That relay's URLs, if the export named them. See Account.followMove. */
    movedToURLs;
    /** The account has moved, but its old home may still give it a failure notice. */
    mayGiveNotice;
    constructor(message, refusal = {}, cause) {
        super(message, { cause });
        this.status = refusal.status;
        this.code = refusal.code;
        this.retryAfterMillis = refusal.retry_after_ms;
        this.movedTo = refusal.moved_to;
        this.movedToURLs = refusal.moved_to_urls ?? [];
        this.mayGiveNotice = Boolean(refusal.notices_for);
    }
    /** Whether the request certainly had no effect. In a browser, a refusal can be that of a repetition whose original succeeded. */
    get isDefinite() {
        if (mayRepeatRequests())
            return this.code !== undefined && repeatableStatuses.includes(this.status ?? 500);
        return (this.status ?? 500) < 500 || this.code === "not_ready";
    }
}
/** Reports whether the request that failed with error can succeed later. */
export function isTemporary({ status = 500, code }) {
    return status >= 500 || status === 429 || (!code && noRouteStatuses.includes(status));
}
/** The relay did not confirm a message. With the delivery "unknown" it may have saved it: repeat its `idempotencyKey`, with the same token. */
export class SendError extends Error {
    delivery;
    idempotencyKey;
    constructor(message, delivery, idempotencyKey, cause) {
        super(message, { cause });
        this.delivery = delivery;
        this.idempotencyKey = idempotencyKey;
    }
}
/** Never rejects. */
export function captureError(request) {
    const convertError = (cause) => (cause instanceof RelayError ? cause : new RelayError(cause instanceof Error ? cause.message : String(cause), {}, cause));
    return request.then((result) => [result, undefined], (cause) => [undefined, convertError(cause)]);
}
