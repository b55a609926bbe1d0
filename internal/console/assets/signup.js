// Sign-up with an invitation.

import { generateToken, relay } from "./api.js";
import { findElement, handleSubmit, setText } from "./dom.js";
import { StoredValue } from "./storage.js";

// It is stored before the request, so that a reload after a lost response can still get the account.
const pendingSignUp = new StoredValue("signup.v1");

// Calls openSession once the user has seen the new account's token.
export function handleSignUp(openSession) {
  let credentials;
  handleSubmit("#sign-up", async (fields) => {
    const [handle, invite] = [fields.handle, fields.invite].map((field) => field.value.trim()), earlier = pendingSignUp.load();
    const token = earlier?.handle === handle && earlier.invite === invite ? earlier.token : generateToken();
    pendingSignUp.save({ handle, invite, token });
    const created = await relay.signUp(handle, invite, token);
    credentials = { handle: created.id, token: created.token };
    findElement("#new-id").textContent = created.id;
    findElement("#new-token").textContent = created.token;
    setText(findElement("#new-handle"), created.requested_handle ? `The handle ${created.requested_handle} works only once the next epoch lists it. Until then, others can write to your ID or to ${created.account}.` : "");
    setText(findElement("#new-enrolment"), created.enrolment ? `Your messages wait until you have submitted this record to the publishing network: ${created.enrolment}` : "");
    findElement("#sign-up").hidden = true;
    findElement("#signed-up").hidden = false;
  });
  handleSubmit("#signed-up", async () => {
    await openSession(credentials);
    pendingSignUp.remove();
  });
  handleSubmit("#choose-handle", async (fields) => {
    const { id, token } = new StoredValue("credentials.v1").load();
    showHandleStatus(await relay.call("PUT", `/v1/accounts/${id}/handle`, token, { handle: fields.handle.value.trim() }));
  });
}

function showHandleStatus({ requested_handle: requested, taken }) {
  findElement("#choose-handle").hidden = !taken;
  setText(findElement("#handle-notice"), requested ? `${requested} ${taken ? "is taken" : "is requested, and works from the next epoch"}` : "");
}

// Shows what has become of the handle that a sign-up has asked for.
export async function refreshHandle(id, token, listedHandle) {
  const isProvisional = listedHandle === `new-${id.slice(0, 20)}`;
  showHandleStatus(isProvisional ? await relay.call("GET", `/v1/accounts/${id}/handle`, token) : {});
}
