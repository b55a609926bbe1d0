// The application of the clients' fault test, for Node.js and a browser. It stores alice's messages, and follows her moves.

export async function startApplication({ Relay }, url, token, remainingFailureCount) {
  let account = await new Relay(url).signIn(token);
  const state = { outcome: "", bodies: [] };
  const followMove = async (error) => {
    if (error?.movedToURLs?.length > 0) account = await account.followMove(error).catch(() => account);
    await new Promise((resolve) => setTimeout(resolve, 100));
  };

  async function handleEvents(events) {
    if (events.length === 0) return;
    const bodies = events.filter(({ type }) => type === "message").map(({ body }) => body);
    if (bodies.length > 0 && remainingFailureCount-- > 0) throw new Error("the store is locked");
    state.bodies.push(...bodies);
    state.cursor = events.at(-1).cursor;
    await account.events.acknowledge(state.cursor).catch(() => {});
  }

  async function followEvents() {
    for (;;) await account.events.follow({ handleEvents, ...(state.cursor && { after: state.cursor }) }).catch(followMove);
  }

  async function sendMessage(message) {
    const error = await account.send(message).then(() => null, (cause) => cause);
    if (!(error?.cause?.movedToURLs.length > 0)) return error?.delivery ?? "saved";
    await followMove(error.cause);
    return sendMessage({ ...message, idempotency_key: error.idempotencyKey });
  }

  followEvents();
  const getTime = Date.now;
  return {
    startSend(body) {
      state.outcome = "";
      sendMessage({ to: "bob", body }).then((outcome) => (state.outcome = outcome));
    },
    expireSend: () => void (Date.now = () => getTime() + 5 * 60 * 1000),
    getState: () => state,
  };
}
