package slurm

import (
	"cmp"
	"context"
	"strings"
	"time"
)

// Slurm's database keeps users' names in lower case, while the hook and squeue have them as the directory does. One user's bills would be split.

// lookUpWait bounds all of one reading's questions to the directory.
const lookUpWait = 2 * time.Second

// lookUpUsers asks the directory for the users of the jobs that squeue has forgotten.
func (d *dater) lookUpUsers(ctx context.Context, records []record) {
	ctx, cancel := context.WithTimeout(ctx, lookUpWait)
	defer cancel()
	for _, r := range records {
		if d.users[r.user] == "" && !strings.EqualFold(d.queue[r.id()].user, r.user) {
			d.users[r.user] = r.user
			_ = command{args: []string{"id", "--user", "--name", "--", r.user}}.read(ctx, func(name string) error { // if it fails, sacct's name stands
				if strings.EqualFold(name, r.user) {
					d.users[r.user] = name
				}
				return nil
			})
		}
	}
}

func (d *dater) userOf(r record) string {
	if listed := d.queue[r.id()].user; strings.EqualFold(listed, r.user) {
		return listed
	}
	return cmp.Or(d.users[r.user], r.user)
}
