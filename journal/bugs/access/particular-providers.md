# Sign-in could not start at Dex or Okta with a secret, or at Keycloak with the default scopes

**Found by** a model that read Dex's `deviceflowhandlers.go`, Auth0's pages on the device flow, and users' reports on Okta and Keycloak. None of the four was run.

**Cause.** Dex reads a client's secret only from the form. Okta refuses a header beside a `client_id` in the form. Keycloak has no scope `groups`, and its newer versions refuse an unknown one. Auth0's answers were understood already.

**Fix.** The secret goes in the form if the provider offers that, and in the header after `invalid_client`. After `invalid_scope`, the start is tried without `groups`.

**Cost.** A client that is registered for the header takes two requests a step.

**Test.** `TestASignInStartsAtProvidersThatAreParticular`, on models of those rules.
