openapi: 3.0.3
info:
  title: hypermesh relay API
  version: '1'
  description: Sends and receives the messages of the accounts that one relay hosts.
servers:
  - url: /
security:
  - accountToken: []

paths:
  /v1/accounts/{account}/messages:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: sendMessage
      tags: [messages]
      summary: Send a message
      description: >-
        The same idempotency_key again gives the same id, or 409 for other content.
        A handle can pass to another account, so pass the to_id of the first response in each later send.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Message'}}
      responses:
        '202':
          description: The message is saved.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Saved'}}
        '204':
          description: The ephemeral message is sent once, or dropped.
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/messages/{id}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/MessageID'}]
    get:
      operationId: getMessageStatus
      tags: [messages]
      summary: Get the state of a sent message
      responses:
        '200':
          description: The message's state.
          content:
            application/json: {schema: {$ref: '#/components/schemas/MessageStatus'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/messages/{id}/retry:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/MessageID'}]
    post:
      operationId: retryMessage
      tags: [messages]
      summary: Send a failed message again under the same id
      responses:
        '202':
          description: The message is saved. The recipient still sees it once.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Saved'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/messages/{id}/cancel:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/MessageID'}]
    post:
      operationId: cancelMessage
      tags: [messages]
      summary: Stop the attempts of a pending or automatically retried message
      responses:
        '200':
          description: Its status afterwards. A message that was still attempted has failed with the reason cancelled.
          content:
            application/json: {schema: {$ref: '#/components/schemas/MessageStatus'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/events:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: readEvents
      tags: [events]
      summary: Read or stream an account's events
      description: >-
        With `Accept: text/event-stream`, the response is server-sent events whose `id` is a cursor
        and whose `data` is an Event.
      security: [{accountToken: []}, {ticket: []}]
      parameters:
        - {name: after, in: query, schema: {type: string}, description: A cursor. The default is the last one that this token acknowledged.}
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: Overrides after.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}, description: Capped at 10000.}
        - {name: wait, in: query, schema: {type: string, example: 10s}, description: How long to wait for a first event. Capped at 5m; over HTTP/1.0 at 45s.}
        - {$ref: '#/components/parameters/Types'}
      responses:
        '200':
          description: A page of events, or a stream of them.
          content:
            application/json: {schema: {$ref: '#/components/schemas/EventPage'}}
            text/event-stream: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/events/ack:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: acknowledgeEvents
      tags: [events]
      summary: Acknowledge events up to a cursor for this token
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Acknowledgement'}}
      responses:
        '200':
          description: The acknowledgement is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Acknowledgement'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/events/tickets:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: createTicket
      tags: [events]
      summary: Create a ticket for a browser's EventSource
      responses:
        '200':
          description: The ticket.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Ticket'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/socket:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: openSocket
      tags: [streams]
      summary: Send, receive and acknowledge on one WebSocket
      description: >-
        Each WebSocket message holds whole lines of JSON, at most 128 KiB from the client. The client's lines are
        a SendRequest with "op" set to "send", or an Acknowledgement with "op" set to "ack". The relay's lines are
        an Event, or a SendResult with "type" set to "result". A browser passes its token by requesting the
        subprotocols "hypermesh.v1" and "bearer.TOKEN".
      parameters:
        - {name: after, in: query, schema: {type: string}, description: The cursor to start after. The default is the token's last acknowledgement.}
        - {$ref: '#/components/parameters/Types'}
        - {name: send_only, in: query, schema: {type: boolean, default: false}, description: Omits all events.}
      responses:
        '101': {description: The WebSocket is open.}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/conversations:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: listConversations
      tags: [history]
      summary: List the conversations that the account keeps for its history_days, newest first
      parameters: [{$ref: '#/components/parameters/Before'}, {$ref: '#/components/parameters/HistoryLimit'}]
      responses:
        '200':
          description: A page.
          content:
            application/json: {schema: {$ref: '#/components/schemas/ConversationPage'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteHistory
      tags: [history]
      summary: Delete all conversations from the history
      responses:
        '200':
          description: The deletion is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/conversations/{conversation}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/Conversation'}]
    delete:
      operationId: deleteConversation
      tags: [history]
      summary: Delete a conversation's events so far from the history
      description: Unacknowledged events stay in the mailbox. After an error some events may remain, so repeat the request.
      responses:
        '200':
          description: The deletion is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/conversations/{conversation}/messages:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/Conversation'}]
    get:
      operationId: readConversation
      tags: [history]
      summary: Read a conversation's message and sent events, newest first
      parameters: [{$ref: '#/components/parameters/Before'}, {$ref: '#/components/parameters/HistoryLimit'}]
      responses:
        '200':
          description: A page. That of an unknown conversation is empty.
          content:
            application/json: {schema: {$ref: '#/components/schemas/HistoryPage'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/blocks:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: listBlocked
      tags: [blocks]
      summary: List the blocked accounts
      responses:
        '200':
          description: The block list.
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockList'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/blocks/{handle}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/Handle'}]
    put:
      operationId: blockAccount
      tags: [blocks]
      summary: Refuse messages from an account
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: unblockAccount
      tags: [blocks]
      summary: Accept messages from an account again
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/allows:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: listAllowed
      tags: [blocks]
      summary: List the allowed accounts
      responses:
        '200':
          description: The allow list, without the accounts that this one has only written to.
          content:
            application/json: {schema: {$ref: '#/components/schemas/AllowList'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/allows/{handle}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/Handle'}]
    put:
      operationId: allowAccount
      tags: [blocks]
      summary: Unblock an account, and treat it as no stranger
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: disallowAccount
      tags: [blocks]
      summary: Undo an allowance, also one that came from writing to the account
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/whoami:
    get:
      operationId: identifyToken
      tags: [owner]
      summary: Tell which account the token opens
      responses:
        '200':
          description: The account.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Identity'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/tokens:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: listDevices
      tags: [owner]
      summary: List the account's tokens
      description: A restricted token sees only itself.
      responses:
        '200':
          description: The tokens.
          content:
            application/json: {schema: {$ref: '#/components/schemas/DeviceList'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createDevice
      tags: [owner]
      summary: Create a token for another device
      description: Needs an unrestricted token. If the response is lost, the token stays until it is revoked, so prefer putDevice.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/NewDevice'}}
      responses:
        '200':
          description: The token, which is shown only this once.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Device'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/token-hashes/{sha256}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/TokenSHA256'}]
    put:
      operationId: putDevice
      tags: [owner]
      summary: Add a token that the client has generated
      description: Needs an unrestricted token. A repetition changes nothing, and gets 409 once the token is revoked.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/NewDevice'}}
      responses:
        '200':
          description: The token is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Device'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/tokens/{token_id}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/TokenID'}]
    put:
      operationId: renameDevice
      tags: [owner]
      summary: Name a token
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/DeviceName'}}
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: revokeDevice
      tags: [owner]
      summary: Revoke a token and end its streams
      description: The last unrestricted token cannot be revoked here.
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/push/key:
    get:
      operationId: getPushKey
      tags: [owner]
      summary: Get the applicationServerKey of push subscriptions
      security: []
      responses:
        '200':
          description: The relay's VAPID key.
          content:
            application/json: {schema: {$ref: '#/components/schemas/PushKey'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/push:
    parameters: [{$ref: '#/components/parameters/Account'}]
    put:
      operationId: subscribePush
      tags: [owner]
      summary: Set this token's Web Push subscription
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/PushSubscription'}}
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: unsubscribePush
      tags: [owner]
      summary: Remove this token's Web Push subscription
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/preferences:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: getPreferences
      tags: [owner]
      summary: Get whose messages the account accepts
      responses:
        '200':
          description: The preferences.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Preferences'}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: setPreferences
      tags: [owner]
      summary: Replace the preferences
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Preferences'}}
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Preferences'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/export:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: exportOwnAccount
      tags: [owner]
      summary: Retire an account on this relay and download it
      description: Needs an unrestricted token. It can be repeated while the destination confirms that it has not imported the file.
      parameters:
        - name: to
          in: query
          required: true
          description: The ID of the only relay that will import the file, or its first 16 digits.
          schema: {type: string}
        - {name: urls, in: query, schema: {type: string}, description: "Up to 8 URLs of that relay, separated by spaces, which the account's devices get as moved_to_urls."}
        - name: redirect
          in: query
          description: Replace the destination of an earlier export, once that relay has confirmed that it never imported it.
          schema: {type: boolean}
        - name: force
          in: query
          description: Redirect without that confirmation. If the earlier export was imported, messages can be repeated, reordered or left there.
          schema: {type: boolean}
      responses:
        '200':
          description: The export file, which holds private keys.
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: '#/components/responses/Error'}
  /v1/streams/messages:
    parameters: [{$ref: '#/components/parameters/Caller'}]
    post:
      operationId: streamMessages
      tags: [streams]
      summary: Send messages of many accounts
      description: >-
        Each line is one value of the schema; blank lines are keepalives. A request is full-duplex if it starts with four
        blank lines. Its next line must then be {"nonce":"VALUE"}, with the value of the response header Hypermesh-Nonce, and
        has no result; another gets 400 and ends the stream. Any other request gets its results when it ends,
        pauses for 1 s or, without a Content-Length, has lasted 10 s; a later line gets 503 and ends the stream.
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: '#/components/schemas/SendRequest'}}
      responses:
        '200':
          description: One result a line, in request order.
          content:
            application/x-ndjson: {schema: {$ref: '#/components/schemas/SendResult'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/streams/events:
    parameters: [{$ref: '#/components/parameters/Caller'}]
    post:
      operationId: streamEvents
      tags: [streams]
      summary: Stream the events of many accounts
      description: >-
        Full-duplex if it starts as an open send stream does, and otherwise read whole first. The response continues after the request body has ended.
      parameters:
        - {$ref: '#/components/parameters/Types'}
        - name: initial_cursor
          in: query
          description: If true, a subscription without a cursor starts with a checkpoint, unless it starts with an event.
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: '#/components/schemas/StreamCommand'}}
      responses:
        '200':
          description: One event a line.
          content:
            application/x-ndjson: {schema: {$ref: '#/components/schemas/Event'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/acks:
    parameters: [{$ref: '#/components/parameters/Caller'}]
    post:
      operationId: acknowledgeBatch
      tags: [streams]
      summary: Acknowledge for many accounts
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/AcknowledgementBatch'}}
      responses:
        '200':
          description: The entries that are not listed as failures are durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/AcknowledgementResults'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/addresses:
    get:
      operationId: findAddress
      tags: [routing]
      summary: Like getAddress, also for the handles "." and "..", which a browser removes from a path
      security: []
      parameters:
        - {name: handle, in: query, required: true, schema: {type: string}}
      responses:
        '200':
          description: The address.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Address'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/addresses/{handle}:
    parameters: [{$ref: '#/components/parameters/Handle'}]
    get:
      operationId: getAddress
      tags: [routing]
      summary: Get an account's address in the active epoch
      security: []
      responses:
        '200':
          description: The address.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Address'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/traces/{handle}:
    parameters: [{$ref: '#/components/parameters/Handle'}]
    get:
      operationId: traceRoute
      tags: [routing]
      summary: Probe the route to an account's relay
      security: [{accountToken: []}, {adminToken: []}]
      parameters:
        - {name: account, in: query, schema: {type: string}, description: Required with an account's token.}
      responses:
        '200':
          description: The path of the probe.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Trace'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      tags: [operator]
      summary: Get the relay's status and counters
      security: [{adminToken: []}]
      parameters:
        - {name: confirm, in: query, schema: {type: boolean}, description: "Ping each shard's primary replica first, for up to 3 s. Otherwise a failed one can be caught_up for some seconds."}
      responses:
        '200':
          description: The status.
          content:
            application/json: {schema: {$ref: '#/components/schemas/RelayStatus'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/peers:
    get:
      operationId: listPeers
      tags: [operator]
      summary: List the relay's links
      security: [{adminToken: []}]
      responses:
        '200':
          description: The links.
          content:
            application/json: {schema: {$ref: '#/components/schemas/PeerList'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/routes:
    get:
      operationId: listRoutes
      tags: [operator]
      summary: Sample the active route table
      security: [{adminToken: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 2000}, description: Capped at 20000.}
      responses:
        '200':
          description: Entries evenly spaced in ring order.
          content:
            application/json: {schema: {$ref: '#/components/schemas/RouteTable'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts:
    get:
      operationId: listAccounts
      tags: [operator]
      summary: List the hosted accounts
      description: With limit or after, one page by ascending ID. Without either, all accounts by handle.
      security: [{adminToken: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "A page has at most 10,000."}
        - {name: after, in: query, allowEmptyValue: true, schema: {type: string}, description: "The next of the previous page."}
        - {name: partial, in: query, schema: {type: boolean}, description: "If true, a page omits the shards of a group that have an outage, instead of failing."}
      responses:
        '200':
          description: The accounts.
          content:
            application/json: {schema: {$ref: '#/components/schemas/AccountList'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createAccount
      tags: [operator]
      summary: Generate an account's key and first token
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/NewAccount'}}
      responses:
        '200':
          description: The enrolment record and the token.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Enrolment'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/signup:
    post:
      operationId: signUp
      tags: [owner]
      summary: Get an account with an invitation
      security: []
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/SignUp'}}
      responses:
        '200':
          description: The account. A used invitation gets 403, and a taken handle 409.
          content:
            application/json: {schema: {$ref: '#/components/schemas/SignedUp'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/accounts/{account}/handle:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: getHandle
      tags: [owner]
      summary: Get the handle, and the one that the sign-up asks for
      responses:
        '200':
          description: The handles.
          content:
            application/json: {schema: {$ref: '#/components/schemas/HandleStatus'}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: requestHandle
      tags: [owner]
      summary: Ask for another handle while the account has a provisional one
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/HandleRequest'}}
      responses:
        '200':
          description: The handles.
          content:
            application/json: {schema: {$ref: '#/components/schemas/HandleStatus'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/invites:
    post:
      operationId: createInvitation
      tags: [operator]
      summary: Create an invitation for one sign-up
      security: [{adminToken: []}]
      responses:
        '200':
          description: The invitation, which is shown only this once.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Invitation'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/signup-requests:
    get:
      operationId: listSignUpRequests
      tags: [operator]
      summary: List the changes that sign-ups need from the publishers
      security: [{adminToken: []}]
      responses:
        '200':
          description: What the active epoch lacks.
          content:
            application/json: {schema: {$ref: '#/components/schemas/SignUpRequestList'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/account-batches:
    post:
      operationId: createAccounts
      tags: [operator]
      summary: Create up to 1,000 accounts, each of which succeeds or fails by itself
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/AccountBatch'}}
      responses:
        '200':
          description: One result for each account, in order.
          content:
            application/json: {schema: {$ref: '#/components/schemas/CreationResults'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}:
    parameters: [{$ref: '#/components/parameters/Account'}]
    delete:
      operationId: discardAccount
      tags: [operator]
      summary: Delete the keys and data of an exported account
      security: [{adminToken: []}]
      parameters:
        - {name: force, in: query, schema: {type: boolean}, description: Skip the check that another relay hosts the account.}
      responses:
        '200':
          description: They are deleted.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/delete:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: deleteAccount
      tags: [operator]
      summary: Delete the keys and data of an account, whether or not it was exported
      description: It is refused with 409 while the account has pending sends.
      security: [{adminToken: []}]
      parameters:
        - name: force
          in: query
          description: Drop pending sends without a notice.
          schema: {type: boolean}
      responses:
        '200':
          description: They are deleted.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/enrolment:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: signEnrolment
      tags: [operator]
      summary: Sign an enrolment record for the latest key
      security: [{adminToken: []}]
      responses:
        '200':
          description: The enrolment record.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Enrolment'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/keys:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: rotateKey
      tags: [operator]
      summary: Generate another key
      security: [{adminToken: []}]
      responses:
        '200':
          description: The enrolment record of the new key.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Enrolment'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/tokens:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: listTokens
      tags: [operator]
      summary: List the IDs of an account's tokens
      security: [{adminToken: []}]
      responses:
        '200':
          description: The tokens.
          content:
            application/json: {schema: {$ref: '#/components/schemas/TokenList'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createToken
      tags: [operator]
      summary: Create a token
      description: If the response is lost, the token stays until it is revoked, so prefer putToken.
      security: [{adminToken: []}]
      parameters:
        - {name: unrestricted, in: query, description: Lets the token manage the other tokens and export the account., schema: {type: boolean, default: false}}
      responses:
        '200':
          description: The token, which is not shown again.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Token'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/token-hashes/{sha256}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/TokenSHA256'}]
    put:
      operationId: putToken
      tags: [operator]
      summary: Add a token that the client has generated
      description: A repetition changes nothing, and gets 409 once the token is revoked.
      security: [{adminToken: []}]
      parameters:
        - {name: unrestricted, in: query, description: Whether the token starts with hm_owner_., schema: {type: boolean, default: false}}
        - {name: replaces, in: query, description: 'The ID of a void token with the same rights, whose name and cursor the new one takes.', schema: {type: string}}
      responses:
        '200':
          description: The token is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Token'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/tokens/{token_id}:
    parameters: [{$ref: '#/components/parameters/Account'}, {$ref: '#/components/parameters/TokenID'}]
    delete:
      operationId: revokeToken
      tags: [operator]
      summary: Revoke a token and end its streams
      security: [{adminToken: []}]
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/export:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: exportAccount
      tags: [operator]
      summary: Retire an account on this relay and download it
      security: [{adminToken: []}]
      parameters:
        - name: to
          in: query
          required: true
          description: The ID of the only relay that will import the file, or its first 16 digits.
          schema: {type: string}
        - {name: adoption, in: query, schema: {type: boolean}, description: 'For "hypermesh group adopt": the restriction and push subscriptions move too, and this relay forwards the requests of the account to urls.'}
        - {name: urls, in: query, schema: {type: string}, description: "Up to 8 URLs of that relay, separated by spaces, which the account's devices get as moved_to_urls."}
        - name: redirect
          in: query
          description: Replace the destination of an earlier export, once that relay has confirmed that it never imported it.
          schema: {type: boolean}
        - name: force
          in: query
          description: Redirect without that confirmation. If the earlier export was imported, messages can be repeated, reordered or left there.
          schema: {type: boolean}
      responses:
        '200':
          description: The export file, which holds private keys.
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accounts/{account}/restriction:
    parameters: [{$ref: '#/components/parameters/Account'}]
    get:
      operationId: getRestriction
      tags: [operator]
      summary: Get the limit on what an account sends
      security: [{adminToken: []}]
      responses:
        '200':
          description: The restriction.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Restriction'}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: setRestriction
      tags: [operator]
      summary: Limit or suspend an account
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Restriction'}}
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Restriction'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/blocks:
    get:
      operationId: listOperatorBlocks
      tags: [operator]
      summary: List the senders that the operator blocks
      security: [{adminToken: []}]
      responses:
        '200':
          description: The block list.
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockList'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/blocks/{handle}:
    parameters: [{$ref: '#/components/parameters/Handle'}]
    put:
      operationId: addOperatorBlock
      tags: [operator]
      summary: Refuse a sender's messages to all accounts of the relay
      security: [{adminToken: []}]
      responses:
        '200':
          description: The change is durable on every shard.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: removeOperatorBlock
      tags: [operator]
      summary: Accept a sender's messages again
      security: [{adminToken: []}]
      responses:
        '200':
          description: The change is durable on every shard.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/quarantine:
    get:
      operationId: listQuarantine
      tags: [operator]
      summary: List the changes that turned up after a data loss and were not applied
      description: A record that is still missing may have undone any of them.
      security: [{adminToken: []}]
      responses:
        '200':
          description: The accounts that have such changes.
          content:
            application/json: {schema: {$ref: '#/components/schemas/QuarantineList'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/quarantine/{account}:
    parameters: [{$ref: '#/components/parameters/Account'}]
    delete:
      operationId: discardQuarantine
      tags: [operator]
      summary: Delete an account's quarantined changes
      description: That includes its quarantined keys.
      security: [{adminToken: []}]
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/quarantine/{account}/apply:
    parameters: [{$ref: '#/components/parameters/Account'}]
    post:
      operationId: applyQuarantine
      tags: [operator]
      summary: Apply an account's quarantined changes
      description: A restored account has void tokens. A deleted or moved one stops being served, and keeps its data.
      security: [{adminToken: []}]
      responses:
        '200':
          description: The change is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/imports:
    post:
      operationId: importAccount
      tags: [operator]
      summary: Become the home of an exported account
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        '200':
          description: The account is hosted here.
          content:
            application/json: {schema: {$ref: '#/components/schemas/HostedAccount'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/confirm-first-start:
    post:
      operationId: confirmFirstStart
      tags: [operator]
      summary: Tell a waiting relay that it has never been ready
      security: [{adminToken: []}]
      responses:
        '200':
          description: The relay starts with an empty log.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/rebalance:
    post:
      operationId: rebalance
      tags: [operator]
      summary: Start to spread the accounts evenly over the relay's shards
      security: [{adminToken: []}]
      responses:
        '200':
          description: The accounts move in the background. The status lists each shard's accounts.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/confirm-shard-count:
    post:
      operationId: confirmShardCount
      tags: [operator]
      summary: State the number of shards before a restore whose search for them is inconclusive
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [shard_count], properties: {shard_count: {type: integer, minimum: 1}}}
      responses:
        '200':
          description: The search ends, and the relay restores that many shards.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/accept-data-loss:
    post:
      operationId: acceptDataLoss
      tags: [operator]
      summary: End a blocked restore without the missing replicas
      security: [{adminToken: []}]
      responses:
        '200':
          description: The relay starts, and notifies its accounts.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/group:
    get:
      operationId: getGroupStatus
      tags: [operator]
      summary: Describe the group
      security: [{adminToken: []}]
      responses:
        '200':
          description: The leader's view if there is one, and otherwise this machine's.
          content:
            application/json: {schema: {$ref: '#/components/schemas/GroupStatus'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createGroup
      tags: [operator]
      summary: Make a relay without accounts the first machine of a group
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/GroupMachineSettings'}}
      responses:
        '200':
          description: The relay restarts.
          content:
            application/json: {schema: {$ref: '#/components/schemas/GroupMembership'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/group/rebalance:
    post:
      operationId: rebalanceGroup
      tags: [operator]
      summary: Spread the leaders of the shards evenly now
      security: [{adminToken: []}]
      responses:
        '200':
          description: For 5 s, leaders move without their usual delay. Repeat this until the group's status is balanced.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/group/invitations:
    post:
      operationId: createGroupInvitation
      tags: [operator]
      summary: Issue the secret with which machines join
      security: [{adminToken: []}]
      parameters: [{name: lifetime, in: query, schema: {type: string, default: 1h}, description: At most 168h.}]
      responses:
        '200':
          description: It admits any number of machines until it expires.
          content:
            application/json: {schema: {$ref: '#/components/schemas/GroupInvitation'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/group/join:
    post:
      operationId: joinGroup
      tags: [operator]
      summary: Make a relay without accounts a further machine of a group
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {allOf: [{$ref: '#/components/schemas/GroupMachineSettings'}, {required: [invitation]}]}}
      responses:
        '200':
          description: The relay restarts with the group's admin token, and copies the log.
          content:
            application/json: {schema: {$ref: '#/components/schemas/GroupMembership'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/group/machines/{machine}:
    parameters: [{name: machine, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: removeMachine
      tags: [operator]
      summary: Start to remove a machine, which need not be running
      security: [{adminToken: []}]
      parameters: [{name: with, in: query, schema: {type: string}, description: A machine that must have joined.}]
      responses:
        '200':
          description: The status lists it as leaving until all learners have copied the log.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/admin/group/machines/{machine}/drain:
    parameters: [{name: machine, in: path, required: true, schema: {type: string}}]
    put:
      operationId: drainMachine
      tags: [operator]
      summary: Make a machine avoid leading, until its process ends
      security: [{adminToken: []}]
      responses:
        '200':
          description: Another machine leads.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: undrainMachine
      tags: [operator]
      summary: Let a machine lead again
      security: [{adminToken: []}]
      responses:
        '200':
          description: It is no longer draining.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Empty'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/home:
    get:
      operationId: getHome
      tags: [monitoring]
      summary: List the URLs at which the relay serves its accounts
      security: []
      responses:
        '200':
          description: Each machine of a group answers by itself, also without a leader.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Home'}}
        default: {$ref: '#/components/responses/Error'}
  /healthz:
    get:
      operationId: checkHealth
      tags: [monitoring]
      summary: Check that the process is up
      security: []
      responses:
        '200':
          description: It is up.
          content:
            application/json: {schema: {type: object, properties: {healthy: {type: boolean}}}}
        default: {$ref: '#/components/responses/Error'}
  /readyz:
    get:
      operationId: checkReady
      tags: [monitoring]
      summary: Check that the relay serves its accounts and can receive
      security: []
      responses:
        '200':
          description: It does. Otherwise the status is 503.
          content:
            application/json: {schema: {type: object, properties: {ready: {type: boolean}}}}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: getMetrics
      tags: [monitoring]
      summary: Get Prometheus metrics
      description: >-
        The listener of the setting api.metrics_listen serves them without a token.
      security: [{adminToken: []}]
      responses:
        '200':
          description: The metrics.
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    accountToken: {type: http, scheme: bearer, description: Opens one account on its home relay.}
    adminToken: {type: http, scheme: bearer, description: The content of admin.token in the relay's keys directory.}
    ticket: {type: apiKey, in: query, name: ticket, description: "Starts reads of one account's events for a minute, and later with the Last-Event-ID of its stream."}
  parameters:
    Conversation: {name: conversation, in: path, required: true, schema: {type: string}, description: The ID of a conversation.}
    Before: {name: before, in: query, schema: {type: string}, description: "The previous page's next, or the cursor of an event or a conversation."}
    HistoryLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, default: 50}, description: "Capped at 1,000, and about 1 MiB."}
    Account: {name: account, in: path, required: true, schema: {type: string}, description: A handle or a hexadecimal account ID.}
    Caller: {name: account, in: query, required: true, schema: {type: string}, description: The account that the bearer token opens.}
    Handle: {name: handle, in: path, required: true, schema: {type: string}}
    MessageID: {name: id, in: path, required: true, schema: {type: string}}
    TokenSHA256:
      name: sha256
      in: path
      required: true
      description: The SHA-256 hash of the whole token. A token is hm_, or hm_owner_ if it is unrestricted, and then at least 128 random bits in letters and digits.
      schema: {type: string, pattern: '^[0-9a-fA-F]{64}$'}
    TokenID: {name: token_id, in: path, required: true, schema: {type: string}}
    Types: {name: types, in: query, schema: {type: string, example: 'message,failed'}, description: The event types to return.}
  responses:
    Error:
      description: A refusal. Status 429 and 503 are temporary.
      headers:
        Retry-After: {schema: {type: integer}, description: Seconds to wait after status 429 or 503.}
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Empty:
      type: object
    Error:
      type: object
      description: After a 4xx status, nothing was or will be sent.
      required: [code, message, status]
      properties:
        code: {type: string, enum: [invalid_request, unauthorized, forbidden, unknown_recipient, not_enrolled, not_found, method_not_allowed, conflict, recipient_changed, cursor_expired, send_expired, too_large, upgrade_required, overloaded, predecessor_refused, internal, not_ready, unavailable]}
        message: {type: string}
        status: {type: integer, format: int64}
        retry_after_ms: {type: integer, format: int64}
        moved_to: {type: string, description: The start of the ID of the relay that the account has moved to.}
        moved_to_urls: {type: array, items: {type: string}, description: "That relay's URLs, if the export named them. Check one with /v1/home before it gets a token."}
        notices_for: {type: string, description: "That account's ID, while a poll of its events on this relay may still return a failed event."}
    Identity:
      type: object
      required: [account, id, token_id]
      properties:
        account: {type: string}
        id: {type: string}
        token_id: {type: string}
    Device:
      type: object
      required: [id, name, unrestricted, current, dormant, push]
      properties:
        id: {type: string}
        token: {type: string, description: Only on creation.}
        name: {type: string}
        unrestricted: {type: boolean, description: It can manage the other tokens and export the account.}
        current: {type: boolean, description: It made this request.}
        dormant: {type: boolean, description: The relay keeps no events for its sake.}
        void: {type: boolean, description: 'It opens nothing, as after a data loss, and keeps its events until it is replaced or revoked.'}
        push: {type: boolean, description: It has a push subscription.}
    DeviceList:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: '#/components/schemas/Device'}}
    NewDevice:
      type: object
      properties:
        name: {type: string, description: At most 128 bytes.}
        unrestricted: {type: boolean, default: false}
    DeviceName:
      type: object
      properties:
        name: {type: string, description: At most 128 bytes.}
    PushKey:
      type: object
      required: [public_key]
      properties:
        public_key: {type: string, description: An uncompressed P-256 point in base64url.}
    PushSubscription:
      type: object
      required: [endpoint, keys]
      properties:
        endpoint: {type: string, description: An https URL of at most 2048 bytes.}
        expirationTime: {type: number, nullable: true, description: Ignored.}
        keys:
          type: object
          required: [p256dh, auth]
          properties:
            p256dh: {type: string}
            auth: {type: string}
    Preferences:
      type: object
      description: In a request, an omitted field keeps its value.
      properties:
        accept: {type: string, enum: [anyone, followed, requests]}
        history_days: {type: integer, minimum: 0, maximum: 36500, description: "How long message and sent events are kept after their first acknowledgement. 0 deletes the history."}
        stranger_quota: {type: integer, format: int64, minimum: 0, description: Messages from each stranger that no token has acknowledged. 0 selects the relay's default.}
    Restriction:
      type: object
      description: In a request, an omitted field keeps its value.
      properties:
        suspended: {type: boolean}
        messages_per_hour: {type: integer, format: int64, minimum: 0, description: 0 is unlimited.}
    To:
      description: "The recipient's handle or account ID. With an array the message has one id, is saved for all recipients or for none, and has an outcome for each."
      oneOf:
        - {type: string}
        - {type: array, minItems: 1, maxItems: 256, items: {type: string}}
    ToID:
      description: "The ID of the account that to must name. Otherwise the send gets 409 recipient_changed. If to is an array, it has an ID or an empty string for each element."
      oneOf:
        - {type: string}
        - {type: array, maxItems: 256, items: {type: string}}
    Recipients:
      description: "Present if to was an array: each recipient once, in the sender's order. They are handles, or IDs if those would exceed 12 KiB."
      type: array
      items: {type: string}
    RecipientIDs:
      description: "The account ID of each of recipients."
      type: array
      items: {type: string}
    Message:
      type: object
      description: Has exactly one of body and body_base64.
      required: [to]
      properties:
        to: {$ref: '#/components/schemas/To'}
        to_id: {$ref: '#/components/schemas/ToID'}
        body: {type: string, description: "UTF-8 text of at most 16384 bytes."}
        body_base64: {type: string, format: byte, description: "At most 16384 bytes when decoded."}
        content_type: {type: string, description: "At most 128 bytes."}
        reply_to: {type: string, description: "The id of an earlier message."}
        thread: {type: string, description: "An opaque string of at most 512 bytes, such as a post's URI, which is passed to the recipients."}
        idempotency_key: {type: string, description: "At most 128 bytes."}
        auto_retry: {type: boolean, description: "After a failed event at the deadline, the relay goes on trying for up to 7 days."}
        ephemeral: {type: boolean, description: "It is never stored, and reaches only clients that are reading. It has at most 1024 bytes, and neither idempotency_key nor auto_retry."}
        accept_by: {type: string, format: date-time, description: "A time on the relay's clock. If the relay reads the request later, it answers 410 send_expired, also for a repeated idempotency key."}
    Saved:
      type: object
      required: [id, epoch, deadline]
      properties:
        id: {type: string}
        to_id: {type: string, description: "The recipient's account ID. It can be absent for the retry of a delivered message, or its repetition after a rename."}
        epoch: {type: integer, format: int64}
        deadline: {type: string, format: date-time, description: "By then the message has a delivered or failed event."}
        auto_retry: {type: boolean, description: "The retried or repeated message has auto_retry, although this request does not say so."}
        to: {type: string, description: "The recipient of a retried message that is not delivered yet."}
        recipients: {$ref: '#/components/schemas/Recipients'}
        recipient_ids: {$ref: '#/components/schemas/RecipientIDs'}
    MessageStatus:
      type: object
      description: "With several recipients, it describes the delivery that is furthest from its end: one that is pending, else one that has failed."
      required: [id, state, attempts]
      properties:
        id: {type: string}
        state: {type: string, enum: [pending, delivered, failed]}
        attempts: {type: integer, format: int64}
        reason: {type: string, description: "Why the message is waiting, or why it failed."}
        auto_retry: {type: boolean, description: "The message is pending, and the relay will go on trying after its deadline."}
        delivery: {type: string, enum: ['no', unknown, 'yes']}
        retry_until: {type: string, format: date-time, description: "The message has failed, and the relay goes on trying until about then, or longer after a reboot or a move."}
        epoch: {type: integer, format: int64}
        deadline: {type: string, format: date-time}
        recipient_count: {type: integer, format: int64, description: "Present for several recipients."}
        delivered_count: {type: integer, format: int64, description: "Present for several recipients."}
        undelivered: {type: array, items: {$ref: '#/components/schemas/DeliveryStatus'}}
    DeliveryStatus:
      type: object
      description: The MessageStatus for one of several recipients.
      required: [id, to, to_id, state, attempts]
      properties:
        id: {type: string}
        to: {type: string}
        to_id: {type: string}
        state: {type: string, enum: [pending, failed]}
        attempts: {type: integer, format: int64}
        reason: {type: string}
        auto_retry: {type: boolean}
        delivery: {type: string, enum: ['no', unknown, 'yes']}
        retry_until: {type: string, format: date-time}
        epoch: {type: integer, format: int64}
        deadline: {type: string, format: date-time}
    SendRequest:
      type: object
      description: A Message with its sender.
      required: [to]
      properties:
        from: {type: string, description: "The default is the account that opened the stream."}
        token: {type: string, description: "The default is the token that opened the stream."}
        to: {$ref: '#/components/schemas/To'}
        to_id: {$ref: '#/components/schemas/ToID'}
        body: {type: string}
        body_base64: {type: string, format: byte}
        content_type: {type: string}
        reply_to: {type: string}
        thread: {type: string}
        idempotency_key: {type: string}
        auto_retry: {type: boolean}
        accept_by: {type: string, format: date-time}
        ephemeral: {type: boolean}
        resume: {type: boolean, description: "Accept this line although the pair's previous line got a temporary refusal, or one of its handle."}
    SendResult:
      type: object
      description: Has either error, or id, epoch and deadline.
      required: [index]
      properties:
        index: {type: integer, format: int64, description: "Counts the request lines from 0, blank ones excepted."}
        ephemeral: {type: boolean, description: "It replaces id and the other fields of a saved message."}
        id: {type: string}
        to_id: {type: string}
        epoch: {type: integer, format: int64}
        deadline: {type: string, format: date-time}
        auto_retry: {type: boolean, description: "The repeated message has auto_retry, although this line does not say so."}
        recipients: {$ref: '#/components/schemas/Recipients'}
        recipient_ids: {$ref: '#/components/schemas/RecipientIDs'}
        error: {$ref: '#/components/schemas/Error'}
    Event:
      type: object
      description: The types checkpoint and error occur only in streams.
      required: [type]
      properties:
        type: {type: string, enum: [message, sent, delivered, failed, settled, data_loss, token_created, ephemeral, checkpoint, error]}
        account: {type: string, description: "Whose event this is. An error without it ends the stream."}
        cursor: {type: string, description: "Opaque."}
        id: {type: string}
        from: {type: string}
        from_id: {type: string, description: "The sender's account ID. Unlike a handle, it never passes to another account. It is valid as the recipient of a message."}
        to: {type: string}
        to_id: {type: string, description: "The recipient's account ID. A sent event with several recipients has neither field."}
        recipients: {$ref: '#/components/schemas/Recipients'}
        recipient_ids: {$ref: '#/components/schemas/RecipientIDs'}
        body: {type: string}
        body_base64: {type: string, format: byte}
        content_type: {type: string}
        reply_to: {type: string}
        thread: {type: string}
        sent_at: {type: string, format: date-time}
        epoch: {type: integer, format: int64}
        hops: {type: integer, format: int64}
        reason: {type: string}
        delivery: {type: string, enum: ['no', unknown, 'yes']}
        deadline: {type: string, format: date-time, description: "In sent, delivered, failed and settled: the deadline of the send or retry that the event is about."}
        recovered: {type: boolean, description: "In message: it turned up after a data loss, and so may be out of order or repeated."}
        conversation: {type: string, description: "In message and sent, if the account keeps a history: the ID of its conversation."}
        stranger: {type: boolean, description: "In message: at its arrival the account did not follow the sender, and had neither allowed it nor written to it."}
        token: {$ref: '#/components/schemas/CreatedToken'}
        auto_retry: {type: boolean, description: "In sent: the message has auto_retry."}
        retry_until: {type: string, format: date-time, description: "The message has failed, and the relay goes on trying until about then, or longer after a reboot or a move."}
        error: {$ref: '#/components/schemas/Error'}
    EventPage:
      type: object
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        cursor: {type: string, description: "Continue or acknowledge with this cursor."}
    Acknowledgement:
      type: object
      required: [cursor]
      properties:
        cursor: {type: string}
    AccountCursor:
      type: object
      required: [account, cursor]
      properties:
        account: {type: string}
        token: {type: string}
        cursor: {type: string}
    AcknowledgementBatch:
      type: object
      required: [acks]
      properties:
        acks: {type: array, items: {$ref: '#/components/schemas/AccountCursor'}, description: "At most 4096 entries."}
    AcknowledgementFailure:
      type: object
      required: [index, error]
      properties:
        index: {type: integer, format: int64}
        error: {$ref: '#/components/schemas/Error'}
    AcknowledgementResults:
      type: object
      required: [failures]
      properties:
        failures: {type: array, items: {$ref: '#/components/schemas/AcknowledgementFailure'}}
    StreamCommand:
      type: object
      required: [op, account]
      properties:
        op: {type: string, enum: [subscribe, unsubscribe, ack]}
        account: {type: string}
        token: {type: string, description: "For subscribe. The default is the token that opened the stream."}
        cursor: {type: string}
    Ticket:
      type: object
      required: [ticket, expires_at]
      properties:
        ticket: {type: string}
        expires_at: {type: string, format: date-time}
    HistoryEnd:
      type: object
      description: The older end of a history. Events that were acknowledged up to time may be missing.
      required: [cause, time]
      properties:
        cause: {type: string, enum: [disabled, expired, storage, deleted]}
        time: {type: string, format: date-time}
    ConversationPage:
      type: object
      description: It has either next or end.
      required: [conversations]
      properties:
        conversations:
          type: array
          items:
            type: object
            description: The messages of one thread, or those without a thread among one set of accounts.
            required: [id, cursor, last_event]
            properties:
              id: {type: string}
              cursor: {type: string}
              thread: {type: string}
              last_event: {$ref: '#/components/schemas/Event'}
        next: {type: string}
        end: {$ref: '#/components/schemas/HistoryEnd'}
    HistoryPage:
      type: object
      description: It has either next or end.
      required: [events]
      properties:
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        next: {type: string}
        end: {$ref: '#/components/schemas/HistoryEnd'}
    CreatedToken:
      type: object
      description: The token of a token_created event.
      required: [id, name, unrestricted, by_operator, created_at]
      properties:
        id: {type: string}
        name: {type: string}
        unrestricted: {type: boolean}
        by_operator: {type: boolean, description: "The relay's operator created it, and not a token of the account."}
        created_at: {type: string, format: date-time}
    AllowList:
      type: object
      required: [allowed]
      properties:
        allowed: {type: array, items: {type: string}}
    BlockList:
      type: object
      required: [blocked]
      properties:
        blocked: {type: array, items: {type: string}}
    Address:
      type: object
      required: [account, epoch, radius, angle]
      properties:
        account: {type: string}
        id: {type: string, description: "The ID of account."}
        epoch: {type: integer, format: int64}
        radius: {type: number, format: double}
        angle: {type: number, format: double, description: "Radians."}
    Hop:
      type: object
      description: The address is that of the relay's account that is closest to the target.
      required: [relay_id, account, epoch, radius, angle, mode, remaining_distance, elapsed_ms]
      properties:
        relay_id: {type: string, description: "Empty if this relay's reply was lost."}
        account: {type: string}
        id: {type: string, description: "The ID of account."}
        epoch: {type: integer, format: int64}
        radius: {type: number, format: double}
        angle: {type: number, format: double, description: "Radians."}
        mode: {type: string, description: "greedy or recovery."}
        remaining_distance: {type: number, format: double}
        elapsed_ms: {type: number, format: double}
    Trace:
      type: object
      required: [target, hops, reached]
      properties:
        target: {$ref: '#/components/schemas/Address'}
        hops: {type: array, items: {$ref: '#/components/schemas/Hop'}, description: "The first is the origin."}
        reached: {type: boolean}
        failure: {type: string}
    Route:
      type: object
      required: [account, epoch, radius, angle, kind, relay_id]
      properties:
        account: {type: string}
        id: {type: string, description: "The ID of account."}
        epoch: {type: integer, format: int64}
        radius: {type: number, format: double}
        angle: {type: number, format: double, description: "Radians."}
        kind: {type: string, enum: [hosted, ring, follow, advertised]}
        relay_id: {type: string}
    RouteTable:
      type: object
      required: [total, routes]
      properties:
        total: {type: integer, format: int64}
        routes: {type: array, items: {$ref: '#/components/schemas/Route'}}
    Peer:
      type: object
      required: [relay_id, endpoint, state, round_trip_ms, route_entries]
      properties:
        relay_id: {type: string}
        endpoint: {type: string}
        state: {type: string}
        round_trip_ms: {type: number, format: double}
        route_entries: {type: integer, format: int64}
    PeerList:
      type: object
      required: [peers]
      properties:
        peers: {type: array, items: {$ref: '#/components/schemas/Peer'}}
    HeldEpoch:
      type: object
      required: [number, hash, digest, active, accounts, route_entries]
      properties:
        number: {type: integer, format: int64}
        hash: {type: string}
        digest: {type: string}
        active: {type: boolean}
        activates_at: {type: string, format: date-time}
        accounts: {type: integer, format: int64}
        route_entries: {type: integer, format: int64}
    Replica:
      type: object
      required: [relay_id, endpoint, state, lag_bytes]
      properties:
        relay_id: {type: string}
        endpoint: {type: string}
        state: {type: string}
        primary: {type: boolean}
        same_machine: {type: boolean}
        lag_bytes: {type: integer, format: int64}
    HeldLog:
      type: object
      description: The copy that the relay stores of another relay's log.
      required: [relay_id, endpoint, linked, bytes]
      properties:
        relay_id: {type: string}
        endpoint: {type: string}
        linked: {type: boolean}
        bytes: {type: integer, format: int64}
    RelayStatus:
      type: object
      required: [relay_id, ready, problems, epoch, digest, peers, route_entries, counters]
      properties:
        relay_id: {type: string}
        version: {type: string}
        endpoint: {type: string}
        reached: {type: string, description: '"directly", or through which tunnel and why.'}
        uptime_seconds: {type: number, format: double}
        ready: {type: boolean}
        problems: {type: array, items: {type: string}, description: The messages of problem_details.}
        problem_details: {type: array, items: {$ref: '#/components/schemas/Problem'}}
        epoch: {type: integer, format: int64}
        digest: {type: string}
        held_epochs: {type: array, items: {$ref: '#/components/schemas/HeldEpoch'}}
        peers: {type: integer, format: int64, description: Pairs of a shard of this relay and a shard of another.}
        links: {type: integer, format: int64, description: One for each other relay.}
        link_busy_seconds: {type: number, description: "With several shards, its rate of increase is the utilization of the thread that serves all links."}
        route_entries: {type: integer, format: int64}
        accounts: {type: integer, format: int64}
        replicas: {type: array, items: {$ref: '#/components/schemas/Replica'}}
        pending_messages: {type: integer, format: int64}
        overdue_messages: {type: integer, format: int64, description: "Failed, and retried automatically."}
        unsettled_messages: {type: integer, format: int64}
        unacknowledged_events: {type: integer, format: int64}
        residual_accounts: {type: integer, format: int64, description: "Not hosted, but with messages in the log."}
        held_logs: {type: array, items: {$ref: '#/components/schemas/HeldLog'}}
        verifying_held_logs: {type: boolean, description: held_logs is not complete yet.}
        log_bytes: {type: integer, format: int64}
        connections: {type: integer, format: int64, description: Those that carry an authenticated request.}
        connection_limit: {type: integer, format: int64}
        memory_limit_bytes: {type: integer, format: int64, description: "Of the machine or container, at the start."}
        certificate_expires_at: {type: string, format: date-time, description: The earliest expiry of the served TLS certificates.}
        largest_accounts: {type: array, items: {$ref: '#/components/schemas/StorageUse'}}
        counters: {type: object, additionalProperties: {type: integer, format: int64}}
        shards: {type: array, items: {$ref: '#/components/schemas/Shard'}}
        histograms: {type: object, additionalProperties: {$ref: '#/components/schemas/Histogram'}}
        group: {$ref: '#/components/schemas/GroupStatus'}
    Home:
      type: object
      required: [relay_id, urls]
      properties:
        relay_id: {type: string}
        urls: {type: array, items: {type: string}, description: One for each machine of a group. It is empty for a relay on one machine.}
        leader_url: {type: string, description: That of the machine that leads the most shards.}
        shard_urls: {type: array, items: {type: string}, description: "That of each shard's leader, or empty. An account's shard is the first four bytes of its ID, little-endian, modulo their number."}
        timeout_factor: {type: number, description: "How many times longer than usual a group's machines wait for each other, from 1 to 16, because they have lately been slow. A client should wait as much longer before it leaves a silent one."}
    GroupMachineSettings:
      type: object
      required: [address]
      properties:
        address: {type: string, description: The host and TCP port at which the other machines reach this one.}
        listen: {type: string, description: The default is the port of address on all interfaces.}
        name: {type: string}
        url: {type: string, description: Where clients reach this machine's API.}
        shard_count: {type: integer, minimum: 1, maximum: 16, description: 'Only for createGroup. The default is 12.'}
        voter_count: {type: integer, enum: [3, 5], description: 'Only for createGroup: the machines that store each shard. The default is 3.'}
        invitation: {type: string, description: Only for joinGroup.}
    GroupMembership:
      type: object
      required: [relay_id, machine]
      properties:
        relay_id: {type: string}
        machine: {type: string}
        admin_token: {type: string}
    GroupInvitation:
      type: object
      required: [invitation, expires_at]
      properties:
        invitation: {type: string}
        expires_at: {type: string, format: date-time}
    GroupStatus:
      type: object
      required: [relay_id, machine, machines, shards]
      properties:
        relay_id: {type: string}
        machine: {type: string, description: The one that has answered.}
        draining: {type: boolean, description: Of that machine.}
        machines: {type: array, items: {$ref: '#/components/schemas/GroupMachine'}}
        shards: {type: array, items: {$ref: '#/components/schemas/GroupShard'}}
        balanced: {type: boolean, description: "Every shard is served, and no replica or leader is to move."}
    GroupMachine:
      type: object
      properties:
        id: {type: integer, format: int64}
        name: {type: string}
        address: {type: string}
        url: {type: string}
        role: {type: string, enum: [voter, learner, leaving]}
        reachable: {type: boolean}
        draining: {type: boolean}
    GroupShard:
      type: object
      description: The members from serving on are those that its leader has reported.
      properties:
        voters: {type: array, items: {type: string}}
        leader: {type: string}
        term: {type: integer, format: int64}
        outage: {type: string, description: Why no machine serves the shard.}
        serving: {type: boolean}
        spare_voters: {type: integer, format: int64}
        lost_redundancy: {type: boolean}
        followers: {type: array, items: {$ref: '#/components/schemas/GroupFollower'}}
    GroupFollower:
      type: object
      properties:
        machine: {type: string}
        responsive: {type: boolean}
        caught_up: {type: boolean}
        can_lead: {type: boolean}
        lag_bytes: {type: integer, format: int64}
    Problem:
      type: object
      description: A condition that needs the operator's attention.
      required: [code, message]
      properties:
        code: {type: string, description: "Stable, such as epoch_late. Later versions add codes."}
        message: {type: string}
    StorageUse:
      type: object
      description: One of the accounts that store the most, from 256 KiB on.
      required: [account, received_bytes, other_bytes, full]
      properties:
        account: {type: string}
        received_bytes: {type: integer, format: int64, description: "Unacknowledged messages."}
        other_bytes: {type: integer, format: int64, description: "Other events, undelivered messages and the block list."}
        full: {type: boolean, description: "The account or one of its senders has reached its share."}
    Shard:
      type: object
      required: [relay_id, ready, accounts, peers, pending_messages, log_bytes, busy_seconds]
      properties:
        index: {type: integer, format: int64, description: A machine of a group lists only the shards that it leads.}
        relay_id: {type: string}
        ready: {type: boolean}
        accounts: {type: integer, format: int64}
        peers: {type: integer, format: int64}
        pending_messages: {type: integer, format: int64}
        log_bytes: {type: integer, format: int64}
        stored_bytes: {type: integer, format: int64, description: Unacknowledged events and undelivered messages.}
        history_bytes: {type: integer, format: int64, description: "What its accounts keep for their history_days. It has a budget of its own, beside that of stored_bytes."}
        storage_limit_bytes: {type: integer, format: int64, description: "The limit of stored_bytes, or 0 until the log is recovered."}
        busy_seconds: {type: number, description: "Its rate of increase is the shard's utilization."}
    Histogram:
      type: object
      required: [count, sum_seconds, buckets]
      properties:
        count: {type: integer, format: int64}
        sum_seconds: {type: number}
        buckets:
          type: array
          items:
            type: object
            required: [max_seconds, count]
            properties:
              max_seconds: {type: number}
              count: {type: integer, format: int64, description: Durations of at most max_seconds.}
    HostedAccount:
      type: object
      required: [account, id, public_key, move_counter]
      properties:
        account: {type: string}
        id: {type: string}
        public_key: {type: string}
        state: {type: string, enum: [active, enrolling, rotating, retired]}
        move_counter: {type: integer, format: int64}
        stored_bytes: {type: integer, format: int64, description: "Its unacknowledged events, undelivered messages and history."}
        exported_to: {type: string, description: "The first 16 digits of the ID of another relay to which a retired account was last exported."}
        import_confirmed: {type: boolean, description: "A later home has answered for that export."}
        restriction: {$ref: '#/components/schemas/Restriction'}
    AccountList:
      type: object
      required: [accounts]
      properties:
        accounts: {type: array, items: {$ref: '#/components/schemas/HostedAccount'}}
        next: {type: string, description: "The after of the following page. The last page has none."}
        unavailable_shards: {type: array, items: {type: integer}, description: "The shards that a partial page omits."}
    AccountBatch:
      type: object
      required: [accounts]
      properties:
        accounts: {type: array, maxItems: 1000, items: {$ref: '#/components/schemas/NewAccount'}}
    CreationResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/CreationResult'}}
    CreationResult:
      type: object
      properties:
        created: {$ref: '#/components/schemas/Enrolment'}
        error: {$ref: '#/components/schemas/Error'}
    Invitation:
      type: object
      required: [invite, id, token_id, ready]
      properties:
        invite: {type: string}
        id: {type: string, description: The pooled account to which it leads.}
        token_id: {type: string, description: Revoking this token of that account cancels the invitation.}
        ready: {type: boolean, description: 'The publishers have listed that account. Until then, a sign-up with a new handle gets 503.'}
    SignUp:
      type: object
      required: [handle, invite]
      properties:
        handle: {type: string}
        invite: {type: string}
        token_sha256: {type: string, pattern: '^[0-9a-fA-F]{64}$', description: As in NewAccount. Only with it can the request be repeated after a lost response.}
    SignedUp:
      type: object
      required: [id, account]
      properties:
        id: {type: string, description: It works at once and never changes.}
        account: {type: string, description: The handle in the active epoch.}
        requested_handle: {type: string, description: Set while account is a provisional handle.}
        taken: {type: boolean, description: Another account has got requested_handle.}
        token: {type: string, description: Unless the request had token_sha256.}
        enrolment: {type: string, description: 'The record to submit to the publishing network, if the graph had the account without a key.'}
    HandleStatus:
      type: object
      required: [id, account]
      properties:
        id: {type: string, description: It works at once and never changes.}
        account: {type: string, description: The handle in the active epoch.}
        requested_handle: {type: string, description: Set while account is a provisional handle.}
        taken: {type: boolean, description: Another account has got requested_handle.}
    HandleRequest:
      type: object
      required: [handle]
      properties:
        handle: {type: string}
    SignUpRequestList:
      type: object
      required: [requests]
      properties:
        requests:
          type: array
          items:
            type: object
            required: [change, account, value]
            properties:
              change: {type: string, enum: [reserve, claim]}
              account: {type: string}
              value: {type: string}
    NewAccount:
      type: object
      required: [account]
      properties:
        account: {type: string}
        external_id: {type: string, description: "The publishing network's immutable identifier."}
        token_sha256:
          type: string
          pattern: '^[0-9a-fA-F]{64}$'
          description: The hash of a first token that the client has generated, which starts with hm_owner_. It makes the request idempotent, and the response has no token.
    Enrolment:
      type: object
      required: [account, id, public_key, move_counter, enrolment]
      properties:
        account: {type: string}
        id: {type: string}
        public_key: {type: string}
        state: {type: string, enum: [active, enrolling, rotating, retired]}
        move_counter: {type: integer, format: int64}
        enrolment: {type: string, description: "The signed record to submit to the publishers."}
        token: {type: string}
    Token:
      type: object
      required: [id]
      properties:
        id: {type: string}
        token: {type: string}
        name: {type: string, description: Only in a list.}
        unrestricted: {type: boolean, description: Only in a list.}
        void: {type: boolean, description: Only in a list. See Device.}
        placeholder: {type: boolean, description: 'Only in a list. It is an invitation or the membership in the sign-up pool, and can be revoked but not replaced.'}
    QuarantineList:
      type: object
      required: [accounts]
      properties:
        accounts:
          type: array
          items:
            type: object
            required: [account, id]
            properties:
              account: {type: string}
              id: {type: string}
              keys: {type: boolean, description: 'The account was created, imported or taken back.'}
              deleted: {type: boolean}
              moved_to: {type: string}
              operator_blocked: {type: boolean, description: "Present if the operator's block list gained (true) or lost (false) this account, which any relay may host."}
              withheld: {type: integer, description: 'The number of messages of an earlier creation, whose owner may be another.'}
              other_creation: {type: boolean, description: 'The same warning for a creation without messages, whose keys and settings would join the account.'}
              blocked: {type: array, items: {type: string}}
              unblocked: {type: array, items: {type: string}}
              allowed: {type: array, items: {type: string}}
              disallowed: {type: array, items: {type: string}}
              preferences: {$ref: '#/components/schemas/Preferences'}
              restriction: {$ref: '#/components/schemas/Restriction'}
    TokenList:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: '#/components/schemas/Token'}}
