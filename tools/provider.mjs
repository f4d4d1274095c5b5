// An OpenID Connect provider for trying and testing sign-in: node provider.mjs [PORT]
// Any name signs in with any password, and has one group: what follows its first hyphen, as in ana-operators.
import { createServer } from "node:http";
import Provider from "oidc-provider";

/** @param {unknown} _ @param {string} login */
function findAccount(_, login) {
  const [name, ...group] = login.split("-");
  return { accountId: login, claims: () => ({ sub: login, preferred_username: name, groups: [group.join("-")] }) };
}

/** @param {string} issuer */
function configure(issuer) {
  const device = { grant_types: ["urn:ietf:params:oauth:grant-type:device_code"], redirect_uris: [], response_types: [] };
  return new Provider(issuer, {
    clients: [
      { ...device, client_id: "wattlease", token_endpoint_auth_method: "none" },
      { ...device, client_id: "confidential", client_secret: "a secret+with/signs" },
    ],
    features: { deviceFlow: { enabled: true } },
    claims: { openid: ["sub"], profile: ["preferred_username"], groups: ["groups"] },
    findAccount,
  });
}

const server = createServer().listen(Number(process.argv[2] ?? 0), "127.0.0.1", () => {
  const issuer = `http://127.0.0.1:${server.address().port}`;
  server.on("request", configure(issuer).callback());
  console.log(`issuer: ${issuer}`);
});
