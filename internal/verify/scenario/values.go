package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// maxTime keeps sums of times far from overflow.
const maxTime = 10 * 365 * 24 * time.Hour

// value reads a node into the value of a field.
func (p *parser) value(node *yaml.Node, into any) error {
	switch v := into.(type) {
	case *Machine:
		p.machine(node)
	case **Meter:
		*v = p.meter(node)
	case *datasheet.Spec:
		return v.UnmarshalYAML(node)
	case *[]Type:
		return p.each(node, p.nodeType)
	case *[]Circuit:
		return p.circuits(node)
	case *[]Hall:
		return p.halls(node)
	case *[]Job:
		return p.each(node, p.job)
	case *[]Event:
		return p.each(node, p.event)
	case *[]Step:
		return p.steps(node, v)
	case *[]Target:
		return p.targets(node, v)
	default:
		if node.Kind != yaml.ScalarNode {
			return errors.New("must be a single value, not a list or a mapping")
		}
		return p.scalar(node, into)
	}
	return nil
}

func (p *parser) each(list *yaml.Node, read func(*yaml.Node)) error {
	if list.Kind != yaml.SequenceNode {
		return errors.New("must be a list, each item starting with -")
	}
	for i := 0; i < len(list.Content) && p.err == nil; i++ {
		read(list.Content[i])
	}
	return nil
}

func (p *parser) scalar(node *yaml.Node, into any) (err error) {
	s := strings.TrimSpace(node.Value)
	isNot := func(what string) error { return fmt.Errorf("%.40q is not %s", s, what) }
	switch v := into.(type) {
	case *string:
		*v = s
	case *int:
		if *v, err = strconv.Atoi(strings.TrimSuffix(s, ".0")); err != nil {
			return isNot("a whole number")
		}
	case *float64:
		if *v, err = strconv.ParseFloat(s, 64); err != nil || math.IsNaN(*v) {
			return isNot("a number such as 0.03")
		}
	case *bool:
		if node.Load(v) != nil {
			return isNot("true or false")
		}
	case *negated:
		err = p.scalar(node, (*bool)(v))
		*v = !*v
	case *time.Duration:
		if *v, err = time.ParseDuration(strings.ReplaceAll(s, " ", "")); err != nil || *v < 0 || *v > maxTime {
			return isNot("a time from zero on, with its unit, such as 250ms, 1.5s or 2m")
		}
	case *power.Watts:
		*v, err = power.ParseBare(s)
	case *demand:
		if number, notNumber := strconv.ParseFloat(strings.TrimRight(s, " kMW"), 64); notNumber != nil || number != 0 {
			return p.scalar(node, (*power.Watts)(v))
		}
		*v = 0
	case *power.Priority:
		*v, err = power.ParsePriority(s)
	case *[]int:
		*v, err = p.s.Machine.ParseNodes(s)
		p.items += cap(*v) // which counts repeats too
	case *Action:
		return oneOf(v, s, SetCap, SetFloor, SetLimit, Move, Kill, Pause, Hang, Cut, Degrade, Drift, MeterFault)
	case *MeterFaultKind:
		return oneOf(v, s, MeterSilent, MeterFrozen, MeterZero, MeterGarbage)
	case *Outcome:
		return oneOf(v, s, OK, Refused)
	case *Disk:
		return oneOf(v, s, DiskKept, DiskEmpty, DiskOld)
	}
	return err
}

func oneOf[T ~string](into *T, s string, choices ...T) error {
	if !slices.Contains(choices, T(s)) {
		return fmt.Errorf("%.40q is not one of %v", s, choices)
	}
	*into = T(s)
	return nil
}

func (p *parser) steps(node *yaml.Node, into *[]Step) error {
	if node.Kind != yaml.SequenceNode {
		*into = make([]Step, 1)
		return p.value(node, (*demand)(&(*into)[0].Power))
	}
	steps := make([]Step, len(node.Content))
	for i, item := range node.Content {
		pair := resolve(item)
		if pair.Kind != yaml.SequenceNode || len(pair.Content) != 2 {
			return fmt.Errorf("step %d must be a time and a power, such as [4s, 1.6kW]", i+1)
		}
		err := p.value(resolve(pair.Content[0]), &steps[i].At)
		if err == nil {
			err = p.value(resolve(pair.Content[1]), (*demand)(&steps[i].Power))
		}
		if err == nil && i > 0 && steps[i].At <= steps[i-1].At {
			err = errors.New("must be later than the step before it")
		}
		if err != nil {
			p.fail(item.Line, "power: step %d: %v", i+1, err)
			return err
		}
	}
	if len(steps) == 0 || steps[0].At != 0 {
		return errors.New("the first step must be at 0s: steps count from the job's start")
	}
	*into, p.items = steps, p.items+len(steps)
	return nil
}

func (p *parser) targets(node *yaml.Node, into *[]Target) error {
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		items = node.Content
	}
	if len(items) == 0 {
		return errors.New("names nothing")
	}
	for i := 0; i < len(items) && p.items <= maxItems; i++ {
		var s string
		if err := p.value(resolve(items[i]), &s); err != nil {
			return fmt.Errorf("%w: write root:leader, with no space after the colon", err)
		}
		target, err := p.s.Machine.ParseTarget(s)
		if err != nil {
			return err
		}
		*into, p.items = append(*into, target), p.items+1+cap(target.Nodes)
	}
	return nil
}
