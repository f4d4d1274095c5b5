package wire

import (
	"cmp"

	"wattlease/internal/base/power"
)

// MaxComing is how many coming limits fit a message.
const MaxComing = 9

// SiteLimit is one period of one of a site's named limits.
type SiteLimit struct {
	Name        string
	Watts       power.Watts
	From, Until int64 // in Unix seconds; calendar.Forever for no end
}

func (l *SiteLimit) fields(c *codec) {
	c.name(&l.Name)
	c.watts(&l.Watts)
	number(c, &l.From)
	number(c, &l.Until)
}

// SiteCeiling is what holds a site now, and what will. It explains a hall's loan, and allows nothing.
type SiteCeiling struct {
	Cap     power.Watts
	Feed    power.Watts // 0 from a site of 0.6.0
	Binding SiteLimit   // with the watts that its ramp is at; zero if the cap binds
	Loads   power.Watts // the site's own, and its halls'
	Coming  []SiteLimit // by their starts
}

// Gross returns the ceiling before the loads are taken off.
func (s *SiteCeiling) Gross() power.Watts { return cmp.Or(s.Binding.Watts, s.Cap) }

// GrossAt is Gross at a later second. It does not count on the end of the limit that binds, since another may hide behind that.
func (s *SiteCeiling) GrossAt(second int64) power.Watts { return s.At(second).Gross() }

// At returns the ceiling with the limit that binds at a later second, as GrossAt counts.
func (s *SiteCeiling) At(second int64) *SiteCeiling {
	then := *s
	for _, l := range s.Coming {
		if l.From <= second && second < l.Until && l.Watts < then.Gross() {
			then.Binding = l
		}
	}
	return &then
}

// CeilingForHall follows the HallPong that a site's leader sends to a hall's, if the ping has asked for it.
type CeilingForHall struct {
	HallID
	SiteCeiling
	SiteWord
	Credit Credit

	// RoomMade stands for the Credit if either side keeps none. The site has made room for the hall's loads as of this revision of the hall, but for Unfit.
	// Beside a Credit it is about their fallbacks: the site counts those, and its later limits have their room.
	RoomMade uint64
}

// SiteWord is what a hall must know, even if it then loses its site. Beside a Credit, the figures of its loads allow nothing.
type SiteWord struct {
	Falls  int64       // the Unix second from which a saved limit lowers the site's ceiling; 0 for never
	Counts power.Watts // what the site expects to have room for, of the hall's loads at their fallbacks
	Unfit  power.Watts // the part of those loads for which it has no room even now

	Most power.Watts `cbor:",omitempty" format:"7"` // what the hall's nodes could have if no other hall borrowed; 0 if that is unknown

	// Lowering is the seconds that the site's slowest nodes take to follow a cut, if a rise of the hall's loads may fall on other halls; else 0.
	Lowering uint32 `cbor:",omitempty" format:"7"`
}

// Route implements Message.
func (m *CeilingForHall) Route() Route {
	return Route{KindCeilingForHall, RoleRoot, RoleHall, m.Hall, m.Serial, 0}
}

func (m *CeilingForHall) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	c.watts(&m.Cap)
	framed(c, &m.Binding)
	c.watts(&m.Loads)
	list(c, &m.Coming)
	number(c, &m.Falls)
	c.watts(&m.Counts)
	c.watts(&m.Unfit)
	number(c, &m.RoomMade)
	m.Credit.fields(c)
	c.watts(&m.Most)
	number(c, &m.Lowering)
	c.watts(&m.Feed)
}
