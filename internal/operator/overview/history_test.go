package overview

import (
	"encoding/json"
	"testing"
	"time"

	"wattlease/internal/root/state"
)

func TestASavedTokenThatExpiresAfterTheYear9999IsListed(t *testing.T) {
	expires := time.Date(10000, time.January, 1, 5, 0, 0, 0, time.UTC)
	if _, err := json.Marshal(DescribeAccount(state.Account{Expires: expires.UnixMilli()})); err != nil {
		t.Error(err)
	}
}
