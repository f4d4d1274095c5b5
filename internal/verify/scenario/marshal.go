package scenario

import (
	"fmt"
	"reflect"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Marshal writes a scenario as YAML, one line for each job and event. It checks
// nothing: to check a scenario built in code, Parse what it returns.
func Marshal(s *Scenario) ([]byte, error) {
	return yaml.Dump(s.mappingNode(s.fields(), 0), yaml.WithLineWidth(-1))
}

func (s *Scenario) mappingNode(fields []field, style yaml.Style) *yaml.Node {
	node := &yaml.Node{Kind: yaml.MappingNode, Style: style}
	for _, f := range fields {
		v := reflect.ValueOf(f.value).Elem()
		empty := v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0
		if f.need != optional || !empty {
			node.Content = append(node.Content, plain(f.key), s.valueNode(v.Interface()))
		}
	}
	return node
}

func (s *Scenario) valueNode(value any) *yaml.Node {
	switch v := value.(type) {
	case Machine:
		v.Circuits = v.Circuits[len(v.Halls):]
		return s.mappingNode(v.fields(), yaml.FlowStyle)
	case *Meter:
		return s.mappingNode(v.fields(), yaml.FlowStyle)
	case datasheet.Spec:
		return v.YAML()
	case []Type:
		return list(v, 0, func(t Type) *yaml.Node { return s.mappingNode(t.fields(), yaml.FlowStyle) })
	case []Circuit:
		return list(v, 0, func(c Circuit) *yaml.Node { return s.mappingNode(c.fields(), yaml.FlowStyle) })
	case []Hall:
		return list(v, 0, func(h Hall) *yaml.Node { return s.mappingNode(h.fields(), yaml.FlowStyle) })
	case []Job:
		return list(v, 0, func(j Job) *yaml.Node { return s.mappingNode(j.fields(), yaml.FlowStyle) })
	case []Event:
		return list(v, 0, func(e Event) *yaml.Node { return s.mappingNode(e.fields(), yaml.FlowStyle) })
	case []Step:
		if len(v) == 1 && v[0].At == 0 {
			return plain(v[0].Power)
		}
		return list(v, yaml.FlowStyle, func(step Step) *yaml.Node {
			return list([]any{step.At, step.Power}, yaml.FlowStyle, s.valueNode)
		})
	case []Target:
		return list(v, yaml.FlowStyle, func(t Target) *yaml.Node { return quoted(s.Machine.FormatTarget(t)) })
	case []int:
		return quoted(s.Machine.Hostlist(v))
	case string:
		return quoted(v)
	case negated:
		return plain(!v)
	case demand:
		return plain(power.Watts(v))
	default:
		return plain(v)
	}
}

func list[T any](items []T, style yaml.Style, item func(T) *yaml.Node) *yaml.Node {
	node := &yaml.Node{Kind: yaml.SequenceNode, Style: style}
	for _, v := range items {
		node.Content = append(node.Content, item(v))
	}
	return node
}

func plain(v any) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(v)} }

func quoted(s string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Value: s, Style: yaml.DoubleQuotedStyle}
}
