// Sign-in, and the wiring of the console's panels.

import { AccountDialog } from "./account.js";
import { Account, isTemporary, Operator, relay } from "./api.js";
import { Conversations } from "./conversations.js";
import { renderDisk } from "./disk.js";
import { findElement, handleSubmit, runAction, setText, showAlert } from "./dom.js";
import { markFiguresAsFresh, refreshHealth, refreshReadiness, setProblem, watchFigureAge } from "./health.js";
import { OperatorDialog } from "./operator.js";
import { resolvePathName } from "./peers.js";
import { handleSignUp, refreshHandle } from "./signup.js";
import { eraseValues, StoredValue, transferValues } from "./storage.js";

const storedCredentials = new StoredValue("credentials.v1");
const refreshIntervalMillis = 5000;
let conversations = null;

// Calls refresh now, and then periodically while the page is visible.
function pollRelay(refresh) {
  const handleError = (error) => isTemporary(error) || showAlert(error.message); // the badge shows the temporary ones
  refresh().catch(handleError);
  const refreshIfVisible = () => document.hidden || refresh().catch(handleError);
  setInterval(refreshIfVisible, refreshIntervalMillis);
  document.addEventListener("visibilitychange", refreshIfVisible);
}

// The page may connect only to its own relay, so the user signs in at the new home's console. The link carries no token.
function showNewHome(error) {
  const [url] = error?.movedToURLs ? relay.listNewHomeURLs(error) : [], link = findElement("#new-home");
  if (url) link.href = `${url}/console/`;
  setText(link, url ? `Your account has moved to ${url}` : "");
}

async function followAccount(account) {
  try {
    await account.events.follow({
      waitSeconds: 2, // a browser has six HTTP/1.1 connections to a relay for all its tabs
      reportsMissedDeadlines: false, // Outcomes does, also for the messages of other tabs and devices
      handleEvents: (events) => conversations?.handleEvents(events),
      handleGap: () => conversations?.handleGap(),
      handleConnection: (error) => {
        setProblem("stream", error && (error.mayGiveNotice ? "account moved" : "reconnecting"));
        showNewHome(error);
      },
    });
  } catch (error) {
    setProblem("session", "not receiving");
    showNewHome(error);
    findElement("#sign-in-again").hidden = false;
    showAlert(`This tab no longer receives messages. ${error.message} Sign in again; what you have typed is kept.`);
  }
}

function reloadSignedOut() {
  storedCredentials.remove();
  conversations = null;
  location.reload();
}

function startConsole({ id, tokenID, handle, token, adminToken }) {
  const view = {};
  let traceCount = 0;
  const redrawDisk = () => renderDisk(view, (target) => runAction(() => traceRoute(target)));

  async function traceRoute(target, name = target) {
    findElement("#trace input").value = name;
    const traceNumber = ++traceCount;
    view.trace = null; // the route on the page is always that of the name in the field
    redrawDisk();
    const trace = await relay.call("GET", `/v1/traces/${encodeURIComponent(await resolvePathName(target))}?${new URLSearchParams({ account: id })}`, adminToken || token);
    if (traceNumber !== traceCount) return;
    view.trace = trace;
    redrawDisk();
    if (!trace.reached) throw new Error(`The probe did not reach the relay of ${name}: ${trace.failure}.`);
  }

  async function refreshView() {
    if (adminToken) {
      await refreshHealth(adminToken);
      view.table = await relay.call("GET", "/v1/routes", adminToken);
    }
    if (token) {
      view.home = await relay.call("GET", `/v1/addresses/${id}`);
      setText(findElement("#identity"), view.home.account);
      await refreshHandle(id, token, view.home.account);
    }
    // Addresses of different epochs are not comparable.
    if (view.trace?.target.epoch < (view.home ?? view.table.routes[0])?.epoch) view.trace = null;
    redrawDisk();
    markFiguresAsFresh();
    await conversations?.refreshPeers(view.home.epoch);
  }

  for (const form of document.querySelectorAll(".entry")) form.hidden = true;
  findElement("main").hidden = findElement("#sign-out").hidden = false;
  findElement("#messaging").hidden = !token;
  findElement("#health").hidden = !adminToken;
  findElement("#identity").textContent = token ? handle : "operator";
  handleSubmit("#trace", (fields) => traceRoute(fields.handle.value.trim()));
  pollRelay(refreshView);
  watchFigureAge(2 * refreshIntervalMillis);
  if (adminToken) new OperatorDialog(new Operator(relay, adminToken));
  if (token) {
    const account = new Account(relay, id, token, tokenID);
    conversations = new Conversations(account, traceRoute, new AccountDialog(account));
    followAccount(account);
  }
}

async function signIn(fields) {
  const [handle, token, adminToken] = [fields.account, fields.token, fields.adminToken].map((field) => field.value.trim());
  if (token ? !handle : !adminToken) throw new Error("Enter an account and its token, or the admin token.");
  if (token) await new Account(relay, await resolvePathName(handle), token).postRequest("/events/tickets");
  if (adminToken) await relay.call("GET", "/v1/status", adminToken);
  await openSession({ handle, token, adminToken });
}

// A session and its stored values belong to the account's ID, which a rename does not change.
async function openSession({ handle, token, adminToken }) {
  const { id, token_id: tokenID } = token ? await relay.call("GET", "/v1/whoami", token) : {};
  if (!findElement("main").hidden) return; // an earlier submission has signed in
  if (id) transferValues(handle, id); // earlier versions stored them by handle
  storedCredentials.save({ id, tokenID, handle, token, adminToken });
  findElement("#sign-in").reset();
  startConsole({ id, tokenID, handle, token, adminToken });
}

handleSubmit("#sign-in", (fields) => signIn(fields).then(() => showNewHome(), (error) => {
  showNewHome(error);
  throw error;
}));
handleSignUp(openSession);
findElement("#show-sign-up").addEventListener("click", () => {
  findElement("#sign-in").hidden = true;
  findElement("#sign-up").hidden = false;
});
findElement("#alert").addEventListener("click", () => showAlert(""));
findElement("#sign-out").addEventListener("click", () => {
  const warning = conversations?.hasUnconfirmedMessages ? " Those that your relay has not confirmed may still arrive." : "";
  if ((conversations?.hasDrafts || conversations?.hasUnsentMessages) && !confirm(`Signing out deletes your drafts and unsent messages.${warning} Continue?`)) return;
  conversations?.stopSending();
  eraseValues();
  reloadSignedOut();
});
findElement("#sign-in-again").addEventListener("click", reloadSignedOut);
addEventListener("beforeunload", (event) => conversations?.hasUnsentMessages && event.preventDefault());
pollRelay(refreshReadiness);
const credentials = storedCredentials.load();
findElement("#sign-in").hidden = false;
if (credentials?.id) startConsole(credentials);
else if (credentials) runAction(() => openSession(credentials));
