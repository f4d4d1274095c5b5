package kube

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	schedulingv1 "k8s.io/api/scheduling/v1"

	"wattlease/internal/operator/scheduler"
)

const classesFile = "priorityclasses.yaml"

func loadClasses(dir string) (scheduler.Classes, error) {
	return scheduler.LoadClasses(filepath.Join(dir, classesFile), "priority class")
}

// followClasses reads the file again and again, as Kubernetes replaces it when its ConfigMap changes.
func (c *connector) followClasses(ctx context.Context, classes scheduler.Classes) {
	checked, complaint := c.checkClasses(ctx, classes), ""
	for sleep(ctx, dateEvery) {
		read, err := loadClasses(c.Dir)
		if err != nil {
			if err.Error() != complaint {
				c.Log.Error("the priority classes stay as they were", "cause", err)
			}
			complaint = err.Error()
			continue
		}
		if complaint = ""; !maps.Equal(read, classes) {
			classes, checked = read, false
			c.jobs.setClasses(classes)
			c.Log.Info("the priority classes have changed", "classes", len(classes))
		}
		checked = checked || c.checkClasses(ctx, classes)
	}
}

// checkClasses warns of the names that Kubernetes does not know, since the jobs that they were meant for miss their priority. It reports whether it could ask.
func (c *connector) checkClasses(ctx context.Context, classes scheduler.Classes) bool {
	ctx, cancel := context.WithTimeout(ctx, dateEvery)
	defer cancel()
	known, err := c.Server.ListClasses(ctx)
	if err != nil {
		return false
	}
	for _, name := range slices.Sorted(maps.Keys(classes)) {
		if !slices.ContainsFunc(known.Items, func(class schedulingv1.PriorityClass) bool { return class.Name == name }) {
			c.Log.Warn(classesFile+" has a name that `kubectl get priorityclasses` does not list", "name", name)
		}
	}
	return true
}
