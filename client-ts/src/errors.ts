import type { Refusal } from "./types.js";

/** A proxy can answer with these while it has no route to a stopped relay. */
const noRouteStatuses = [404, 405, 408, 421];

/** If a relay refuses a send with one of these, it has refused an identical one just before too. */
const repeatableStatuses = [400, 404, 409, 413];

/** A browser repeats a POST by itself if a reused connection closes before the response. Only Node.js is known not to. */
function mayRepeatRequests(): boolean {
  const { process } = globalThis as { process?: { versions?: { undici?: string } } };
  return "document" in globalThis || !process?.versions?.undici;
}

/** A failed request. Without a `status` no response has arrived, and without a `code` the relay did not send it. */
export class RelayError extends Error {
  readonly status: number | undefined;
  readonly code: string | undefined;
  readonly retryAfterMillis: number | undefined;
  /** The start of the ID of the relay that the account has moved to. */
  readonly movedTo: string | undefined;
  /** That relay's URLs, if the export named them. See Account.followMove. */
  readonly movedToURLs: string[];
  /** The account has moved, but its old home may still give it a failure notice. */
  readonly mayGiveNotice: boolean;

  constructor(message: string, refusal: Partial<Refusal> = {}, cause?: unknown) {
    super(message, { cause });
    this.status = refusal.status;
    this.code = refusal.code;
    this.retryAfterMillis = refusal.retry_after_ms;
    this.movedTo = refusal.moved_to;
    this.movedToURLs = refusal.moved_to_urls ?? [];
    this.mayGiveNotice = Boolean(refusal.notices_for);
  }

  /** Whether the request certainly had no effect. In a browser, a refusal can be that of a repetition whose original succeeded. */
  get isDefinite(): boolean {
    if (mayRepeatRequests()) return this.code !== undefined && repeatableStatuses.includes(this.status ?? 500);
    return (this.status ?? 500) < 500 || this.code === "not_ready";
  }
}

/** Reports whether the request that failed with error can succeed later. */
export function isTemporary({ status = 500, code }: { status?: number | undefined; code?: string | undefined }): boolean {
  return status >= 500 || status === 429 || (!code && noRouteStatuses.includes(status));
}

/** The relay did not confirm a message. With the delivery "unknown" it may have saved it: repeat its `idempotencyKey`, with the same token. */
export class SendError extends Error {
  constructor(message: string, readonly delivery: "no" | "unknown", readonly idempotencyKey: string, cause?: RelayError) {
    super(message, { cause });
  }
}

/** The result of a request, or its error. */
export type Outcome<T> = [T, undefined] | [undefined, RelayError];

/** Never rejects. */
export function captureError<T>(request: Promise<T>): Promise<Outcome<T>> {
  const convertError = (cause: unknown) => (cause instanceof RelayError ? cause : new RelayError(cause instanceof Error ? cause.message : String(cause), {}, cause));
  return request.then((result) => [result, undefined], (cause: unknown) => [undefined, convertError(cause)]);
}
