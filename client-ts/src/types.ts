// The JSON types of a relay's HTTP API. Times are RFC 3339 text, on the relay's clock.

/** A message to send. It has either `body` or `body_base64`. */
export interface Message {
  /**
   * The recipient's handle or ID. A handle can pass to another account, and an ID cannot. With an array of up to 256,
   * the message has one ID, is saved for all or for none, and has an outcome for each.
   */
  to: string | string[];
  body?: string;
  body_base64?: string;
  content_type?: string;
  /** The ID of the message that this one answers. */
  reply_to?: string;
  /** Up to 512 bytes that group messages, such as a post's URI. */
  thread?: string;
  /** By default the client generates one. */
  idempotency_key?: string;
  /** The relay goes on trying for days after the deadline. */
  auto_retry?: boolean;
  /** The relay refuses the send if it reads it after this time, as after a pause. See Relay.getTime. */
  accept_by?: string;
}

/** Is present if `to` was an array, and names each account once. */
export interface Recipients {
  recipients?: string[];
  recipient_ids?: string[];
}

/** The relay's confirmation of a send. By `deadline` the message has a `delivered` or a `failed` event. */
export interface Saved extends Recipients {
  id: string;
  to?: string;
  to_id?: string;
  epoch: number;
  deadline: string;
  auto_retry?: boolean;
}

export type Delivery = "no" | "unknown" | "yes";

/** With several recipients, it describes the delivery that is furthest from its end. */
export interface MessageStatus {
  id: string;
  state: "pending" | "delivered" | "failed";
  attempts: number;
  reason?: string;
  delivery?: Delivery;
  deadline?: string;
  retry_until?: string;
  auto_retry?: boolean;
  recipient_count?: number;
  delivered_count?: number;
  undelivered?: (MessageStatus & { to: string; to_id: string })[];
}

interface EventBase {
  account: string;
  cursor: string;
  id: string;
}

interface ContentEvent extends EventBase, Recipients, Pick<Message, "body" | "body_base64" | "content_type" | "reply_to" | "thread"> {
  /** The ID of its Conversation, if the account keeps a history. */
  conversation?: string;
  sent_at: string;
  epoch: number;
}

interface OutcomeEvent extends EventBase {
  to: string;
  to_id: string;
  deadline: string;
}

/** One event of a mailbox. Later relays can add types, so ignore unknown ones. */
export type MailboxEvent =
  | (ContentEvent & { type: "message"; from: string; from_id: string; hops?: number; recovered?: boolean; stranger?: boolean })
  | (ContentEvent & { type: "sent"; to?: string; to_id?: string; deadline: string; auto_retry?: boolean })
  | (OutcomeEvent & { type: "delivered" })
  | (OutcomeEvent & { type: "failed"; reason: string; delivery: Delivery; retry_until?: string })
  | (OutcomeEvent & { type: "settled"; reason?: string; delivery: Delivery })
  | (ContentEvent & { type: "ephemeral"; from: string; from_id: string; stranger?: boolean })
  | (EventBase & { type: "data_loss" })
  | (EventBase & { type: "token_created"; token: CreatedToken });

export interface CreatedToken {
  id: string;
  name: string;
  unrestricted: boolean;
  /** The relay's operator created it, and not a token of the account. */
  by_operator: boolean;
  created_at: string;
}

/** A stranger is an account that this one does not follow, has not allowed, and has not written to as a stranger. */
export interface Preferences {
  /** With "followed" a stranger's messages fail. With "requests" its first 10 arrive without a push, and the others wait. */
  accept: "anyone" | "followed" | "requests";
  /** Limits the messages from each stranger that no token has acknowledged. 0 selects the relay's default. */
  stranger_quota: number;
  /** How long the relay keeps messages after their first acknowledgement. 0 deletes the history. */
  history_days: number;
}

export type HistoryEvent = Extract<MailboxEvent, { type: "message" | "sent" }>;

/** The messages of one thread, or those without a thread among one set of accounts. */
export interface Conversation {
  id: string;
  cursor: string;
  thread?: string;
  last_event: HistoryEvent;
}

export interface HistoryQuery {
  /** The `next` of the previous page. */
  before?: string;
  limit?: number;
}

/** The last page says where the history ends: events that were acknowledged up to `time` may be missing. */
export type HistoryContinuation =
  | { next: string; end?: undefined }
  | { next?: undefined; end: { cause: "disabled" | "expired" | "storage" | "deleted"; time: string } };

export type ConversationPage = { conversations: Conversation[] } & HistoryContinuation;
export type HistoryPage = { events: HistoryEvent[] } & HistoryContinuation;

export interface EventPage {
  events: MailboxEvent[];
  cursor: string;
}

export interface Address {
  /** The handle. */
  account: string;
  id: string;
  epoch: number;
  radius: number;
  angle: number;
}

export interface Identity {
  account: string;
  id: string;
  token_id: string;
}

export interface Home {
  relay_id: string;
  urls: string[];
  leader_url?: string;
  /** How many times longer than usual the machines of a slow group wait for each other. */
  timeout_factor?: number;
}

export interface Invitation {
  invite: string;
  /** The account to which it leads. Revoking that account's token `token_id` cancels the invitation. */
  id: string;
  token_id: string;
  /** The publishers have listed the account. Until then, a sign-up with a new handle is refused temporarily. */
  ready: boolean;
}

/** The result of a sign-up. Name the account by `id`, which works at once and never changes. */
export interface SignedUp {
  id: string;
  token: string;
  /** The present handle. It is provisional while `requested_handle` is set. */
  account: string;
  requested_handle?: string;
  /** Set if the graph had the account without a key. Its sends wait until the owner has submitted this to the publishing network. */
  enrolment?: string;
}

export interface Refusal {
  code: string;
  message: string;
  status: number;
  retry_after_ms?: number;
  moved_to?: string;
  moved_to_urls?: string[];
  notices_for?: string;
}

/** Reports whether name is an account's ID, and not a handle. */
export const isAccountID = (name: string): boolean => /^[0-9a-f]{32}$/i.test(name);
