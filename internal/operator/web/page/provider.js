// Signing in at the organisation's identity provider. The roots talk to it; the person approves there, in another tab.
import { messageOf, Problem, sleep } from "./api.js";
import { byId, element, setText } from "./dom.js";

/** How long a root may wait for its provider. */
const PROVIDER_MS = 5000;

/**
 * Shows the button if the roots have a provider.
 * @param {import("./api.js").Client} client One with no token.
 * @param {(token: string) => void} onToken
 */
export async function offerProvider(client, onToken) {
  const offer = await client.call("/v1/sign-in").catch(() => undefined); // a token can still be typed
  const button = element("provider-start", HTMLButtonElement);
  byId("provider").hidden = !offer?.offered;
  button.onclick = async () => {
    button.disabled = true;
    setText(byId("sign-in-problem"), "");
    try {
      onToken(await approval(client));
    } catch (error) {
      const older = error instanceof Problem && error.code === "unauthorized"; // only a root that lacks the call wants a token for it
      setText(byId("sign-in-problem"), older ? "Sign-in needs every root to run the new version; use a token until then." : messageOf(error));
    }
    button.disabled = false;
    byId("provider-code").hidden = true;
  };
}

/** @param {import("./api.js").Client} client @returns {Promise<string>} */
async function approval(client) {
  /** @type {import("./types").SignInCode} */
  const code = await client.call("/v1/sign-in/start", { body: {}, waitMs: PROVIDER_MS });
  const link = element("provider-link", HTMLAnchorElement);
  link.href = code.url;
  setText(link, new URL(code.url).host);
  setText(byId("user-code"), code.user_code);
  byId("provider-code").hidden = false;
  link.focus();
  const until = performance.now() + 1000 * code.expires_in_s;
  for (let seconds = code.interval_s; ;) {
    await sleep(1000 * seconds);
    /** @type {import("./types").SignedIn} */
    const signed = await client.call("/v1/sign-in/finish", { body: { device_code: code.device_code }, waitMs: PROVIDER_MS }).catch((error) => {
      if (error instanceof Problem) throw error;
      return { waiting: "the roots do not answer" }; // the code outlasts that
    });
    if (signed.token) return signed.token;
    if (performance.now() > until) throw new Error(`The code has expired, and ${signed.waiting}. Sign in again.`);
    if (signed.slow_down) seconds += 5;
  }
}
