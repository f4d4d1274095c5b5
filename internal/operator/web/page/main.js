// Signing in and out.
import { Client, messageOf, Problem, sleep } from "./api.js";
import { startDashboard } from "./dashboard.js";
import { byId, element, setText } from "./dom.js";
import { offerProvider } from "./provider.js";
import { startResearcher } from "./researcher.js";

const TOKEN = "token";
const SIGNED_OUT = "signed-out";

/** By the cause of a session's refusal. The roots' own words tell what to do on the command line. @type {Record<string, string | undefined>} */
const SESSION_ENDS = {
  session_recovered: "Your session ended when the roots were recovered. Sign in again once an admin has confirmed the recovery, or paste an admin's token.",
  session_rehearsed: "These roots are a rehearsal, and take no session of the live cluster's. Paste an admin's token.",
};

/**
 * Reloading leaves nothing of the last account's data behind. The page's own root may be slow to
 * serve it again, so the data is hidden first, and no later refusal starts the reload anew.
 * @param {string} why
 */
function signOut(why) {
  if (document.body.hidden) return;
  document.body.hidden = true;
  sessionStorage.removeItem(TOKEN);
  sessionStorage.setItem(SIGNED_OUT, why);
  location.reload();
}

/** Moves a token from the address to this tab's storage, and reports whether there was one. */
function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN);
  if (token === null) return false;
  history.replaceState(null, "", location.pathname);
  sessionStorage.setItem(TOKEN, token);
  return true;
}

/** @param {string} token */
function keep(token) {
  sessionStorage.setItem(TOKEN, token);
  location.reload();
}

/** @param {string} token */
async function connect(token) {
  return new Client(await (await fetch("/page/roots.json")).json(), token);
}

/** Has the roots end a session too, so that no copy of it works. @param {Client} client */
async function endSession(client) {
  byId("dashboard").hidden = true;
  const doubt = await client.call("/v1/sign-out", { body: {} }).then(() => "", (error) => (
    error instanceof Problem && error.code === "unauthorized" ? "" : `This tab has forgotten the session, but the roots could not be told, so it lasts until it expires. ${messageOf(error)}`));
  signOut(doubt);
}

/** @param {string} problem */
async function askForToken(problem) {
  const input = element("token", HTMLInputElement);
  byId("sign-in").hidden = false;
  byId("sign-in").onsubmit = (event) => {
    event.preventDefault();
    keep(input.value.trim());
  };
  setText(byId("sign-in-problem"), problem);
  input.focus();
  await connect("").then((client) => offerProvider(client, keep), () => {}); // the page's own root has gone
}

/** Waits out an election or an outage. @param {Client} client @returns {Promise<import("./types").Account>} */
async function accountOf(client) {
  for (;;) {
    try {
      return await client.call("/v1/whoami");
    } catch (error) {
      if (error instanceof Problem) throw error;
      setText(byId("freshness"), `${messageOf(error)} Still trying.`, "bad");
    }
    await sleep(1000);
  }
}

/** @param {string} token */
const isSession = (token) => token.startsWith("wls_");

/** @param {unknown} error @param {string} token */
function whyRefused(error, token) {
  if (!(error instanceof Problem && error.code === "unauthorized" && isSession(token))) return messageOf(error);
  return SESSION_ENDS[error.sessionCause ?? ""] ?? `${error.message.split(";")[0]}; sign in again`;
}

/** @param {string} token */
async function signIn(token) {
  if (!/^[!-~]+$/.test(token)) return signOut("That is not a token: it has no spaces and only ASCII characters. Paste it again.");
  const client = await connect(token);
  byId("account").hidden = false;
  let leaving = false;
  byId("sign-out").onclick = () => {
    leaving = true;
    return isSession(token) ? endSession(client) : signOut("");
  };
  const onError = (/** @type {unknown} */ error) => {
    if (!leaving && error instanceof Problem && ["unauthorized", "forbidden"].includes(error.code)) signOut(whyRefused(error, token));
  };
  const account = await accountOf(client).catch((error) => signOut(whyRefused(error, token)));
  if (!account) return;
  setText(byId("who"), `${account.name} (${account.role})`);
  if (account.role === "researcher") return startResearcher(client, onError);
  startDashboard(client, ["operator", "admin"].includes(account.role), onError);
}

addEventListener("hashchange", () => takeTokenFromAddress() && location.reload());
takeTokenFromAddress();
const [stored, whySignedOut] = [sessionStorage.getItem(TOKEN), sessionStorage.getItem(SIGNED_OUT)];
sessionStorage.removeItem(SIGNED_OUT);
if (stored === null) await askForToken(whySignedOut ?? "");
else await signIn(stored);
