package state

import (
	"cmp"
	"slices"
	"sort"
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

// placeOf returns where a name is, or belongs, in a list that is in order of names.
func placeOf[T named](list []T, name string) (i int, found bool) {
	return sort.Find(len(list), func(i int) int { return cmp.Compare(name, list[i].name()) })
}

func without[T named](list []T, name string) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return item.name() == name })
}

func with[T named](list []T, item T) []T {
	list = slices.Clone(list)
	i, found := placeOf(list, item.name())
	if !found {
		return slices.Insert(list, i, item)
	}
	list[i] = item
	return list
}
