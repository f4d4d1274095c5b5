package api

import "time"

// SignInOffer says whether a root has a provider at which people can sign in.
type SignInOffer struct {
	Offered bool `json:"offered"`
}

// SignInCode begins a sign-in.
type SignInCode struct {
	URL        string `json:"url" doc:"Where the person approves, in any browser"`
	UserCode   string `json:"user_code" doc:"What the person enters or compares there"`
	DeviceCode string `json:"device_code" doc:"A secret, for /v1/sign-in/finish"`
	IntervalS  int    `json:"interval_s" doc:"How long to wait before each such call"`
	ExpiresInS int    `json:"expires_in_s"`
}

// ProviderWait is the most that a root waits for its provider in one step, which takes up to four requests.
const ProviderWait = 12 * time.Second

// The causes for which a session is refused. After either of the last two it may still work at other roots.
const (
	SessionOver      = "session_over"
	SessionRecovered = "session_recovered"
	SessionRehearsed = "session_rehearsed"
)

// FinishSignIn asks whether a code has been approved.
type FinishSignIn struct {
	DeviceCode string `json:"device_code" minLength:"1" maxLength:"12288"`
}

// SignedIn has a session's token, or else says why to ask again.
type SignedIn struct {
	Token   string   `json:"token,omitempty"`
	Account *Account `json:"account,omitempty"`

	Waiting  string `json:"waiting,omitempty" doc:"Set while there is no token: why not"`
	SlowDown bool   `json:"slow_down,omitempty" doc:"Add 5 s to the interval"`
}

// SignOut ends the caller's session.
type SignOut struct{ Change }
