package state

import (
	"cmp"
	"slices"
)

// named is an item of a Schedule's lists.
type named interface{ name() string }

func find[T named](list []T, name string) (item T, found bool) {
	i := slices.IndexFunc(list, func(item T) bool { return item.name() == name })
	if i < 0 {
		return item, false
	}
	return list[i], true
}

func without[T named](list []T, name string) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return item.name() == name })
}

func with[T named](list []T, item T) []T {
	list = append(without(list, item.name()), item)
	slices.SortFunc(list, func(a, b T) int { return cmp.Compare(a.name(), b.name()) })
	return list
}
