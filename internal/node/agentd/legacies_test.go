package agentd

import (
	"log/slog"
	"os"
	"testing"
)

func TestALegacyIsTakenOnceAndOnlyIfItIsWhole(t *testing.T) {
	config := Config{Nodes: []Node{{Name: "n/1"}}, Legacies: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	for _, damaged := range []bool{false, true} {
		if err := writeLegacies(legacyPath(config), map[string][]byte{"n/1": []byte("past")}); err != nil {
			t.Fatal(err)
		}
		if data, _ := os.ReadFile(legacyPath(config)); damaged {
			data[len(data)-1]++
			if err := os.WriteFile(legacyPath(config), data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if first, second := takeLegacies(config), takeLegacies(config); (string(first["n/1"]) == "past") == damaged || second != nil {
			t.Errorf("damaged: %v; it gave %q, and then %q", damaged, first, second)
		}
	}
}
