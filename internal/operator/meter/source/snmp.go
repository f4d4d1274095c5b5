package source

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gosnmp/gosnmp"
	"golang.org/x/sync/semaphore"

	"wattlease/internal/operator/meter"
)

const snmpTimeout = time.Second

// The protocols of SNMP v3, by name.
var (
	AuthProtocols = map[string]gosnmp.SnmpV3AuthProtocol{
		"md5": gosnmp.MD5, "sha": gosnmp.SHA, "sha224": gosnmp.SHA224, "sha256": gosnmp.SHA256, "sha384": gosnmp.SHA384, "sha512": gosnmp.SHA512,
	}
	PrivacyProtocols = map[string]gosnmp.SnmpV3PrivProtocol{
		"des": gosnmp.DES, "aes": gosnmp.AES, "aes192": gosnmp.AES192, "aes256": gosnmp.AES256, "aes192c": gosnmp.AES192C, "aes256c": gosnmp.AES256C,
	}
)

// SNMP is one object of an agent. It is read with v3 if it has a User, and else with v2c.
type SNMP struct {
	Sockets *Sockets
	Host    string
	Port    uint16
	OID     string  // in numbers, with a leading dot
	Scale   float64 // the watts of one

	Community string

	User                      string
	Auth                      gosnmp.SnmpV3AuthProtocol
	Privacy                   gosnmp.SnmpV3PrivProtocol // 0 for none
	AuthSecret, PrivacySecret string

	agent    netip.AddrPort // zero until the host has been looked up
	security *gosnmp.UsmSecurityParameters
	engine   string // the id that a v3 agent gave
}

// clients has the library's idle clients. Each holds a buffer of 64 KiB, so a source has one only during a request.
var clients sync.Pool

func (s *SNMP) String() string {
	return fmt.Sprintf("snmp %s, %s", net.JoinHostPort(s.Host, strconv.Itoa(int(s.Port))), s.OID)
}

// Read implements Source.
func (s *SNMP) Read(ctx context.Context) ([]meter.Value, error) {
	answer, err := s.get(ctx)
	if err != nil {
		s.forget()
		if strings.Contains(err.Error(), "timeout") || ctx.Err() != nil {
			return nil, errors.New("no answer; an agent is also silent if the community or the privacy secret is wrong")
		}
		return nil, err
	}
	if answer.Error != gosnmp.NoError || len(answer.Variables) != 1 || answer.Variables[0].Name != s.OID {
		s.forget()
		return nil, fmt.Errorf("the agent refused, with %v; check the user's rights and secrets", answer.Error)
	}
	number, err := numberIn(answer.Variables[0])
	return []meter.Value{{Watts: number * s.Scale}}, err
}

// forget follows a failure. The agent may have moved or restarted, and must then be discovered again.
func (s *SNMP) forget() {
	if s.agent, s.engine = (netip.AddrPort{}), ""; s.security != nil {
		s.security.AuthoritativeEngineID = ""
	}
}

func (s *SNMP) get(ctx context.Context) (*gosnmp.SnmpPacket, error) {
	if err := s.lookUp(ctx); err != nil {
		return nil, err
	}
	conn, err := s.Sockets.dial(ctx, s.agent)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	client, err := s.client(ctx)
	if err != nil {
		return nil, err
	}
	defer clients.Put(client)
	client.Conn = conn
	answer, err := client.Get([]string{s.OID})
	s.engine = client.ContextEngineID
	return answer, err
}

// lookUps bounds the ports that the look-ups of many hosts take.
var lookUps = semaphore.NewWeighted(mostSockets)

func (s *SNMP) lookUp(ctx context.Context) error {
	if s.agent.IsValid() {
		return nil
	}
	address, err := netip.ParseAddr(s.Host)
	if err != nil {
		if err := lookUps.Acquire(ctx, 1); err != nil {
			return err
		}
		defer lookUps.Release(1)
		all, err := net.DefaultResolver.LookupNetIP(ctx, "ip", s.Host)
		if err != nil {
			return err
		}
		address = all[max(slices.IndexFunc(all, func(a netip.Addr) bool { return a.Unmap().Is4() }), 0)] // as the library would choose
	}
	s.agent = netip.AddrPortFrom(address.Unmap(), s.Port)
	return nil
}

// client returns one that has this source's secrets, and no connection.
func (s *SNMP) client(ctx context.Context) (*gosnmp.GoSNMP, error) {
	client, used := clients.Get().(*gosnmp.GoSNMP)
	if !used {
		client = &gosnmp.GoSNMP{Timeout: snmpTimeout}
	}
	client.Context, client.Version, client.Community, client.ContextEngineID = ctx, gosnmp.Version2c, s.Community, s.engine
	client.SecurityModel, client.MsgFlags, client.SecurityParameters = 0, 0, nil
	security := s.security
	if s.User != "" {
		client.Version, client.SecurityModel, client.MsgFlags = gosnmp.Version3, gosnmp.UserSecurityModel, gosnmp.AuthNoPriv|gosnmp.Reportable
		if s.Privacy != 0 {
			client.MsgFlags |= gosnmp.AuthPriv
		}
		if security == nil {
			security = &gosnmp.UsmSecurityParameters{
				UserName: s.User, AuthenticationProtocol: s.Auth, AuthenticationPassphrase: s.AuthSecret,
				PrivacyProtocol: max(s.Privacy, gosnmp.NoPriv), PrivacyPassphrase: s.PrivacySecret,
			}
		}
		client.SecurityParameters = security
	}
	if used && security == s.security {
		return client, nil
	}
	// Only Connect readies a client and its secrets. It sends nothing, and its socket is not needed.
	client.Target, client.Port, client.Transport = s.agent.Addr().String(), s.Port, ""
	if err := client.Connect(); err != nil {
		return nil, err
	}
	s.security = security
	return client, client.Close()
}

// numberIn goes by the type, since the library converts a missing object to 0.
func numberIn(v gosnmp.SnmpPDU) (float64, error) {
	switch v.Type {
	case gosnmp.NoSuchObject, gosnmp.NoSuchInstance, gosnmp.EndOfMibView:
		return 0, errors.New("the agent has no such object; check the OID, and its last index")
	case gosnmp.Counter32, gosnmp.Counter64:
		return 0, errors.New("the object is a counter, as of energy, and not a power")
	case gosnmp.Integer, gosnmp.Gauge32, gosnmp.Uinteger32:
		number, _ := gosnmp.ToBigInt(v.Value).Float64()
		if number == 1<<31-1 || number == 1<<32-1 {
			return 0, fmt.Errorf("it holds %.0f, which stands for no reading", number)
		}
		return number, nil
	default:
	}
	switch value := v.Value.(type) {
	case float32:
		return float64(value), nil
	case float64:
		return value, nil
	case []byte:
		if number, err := strconv.ParseFloat(strings.TrimSpace(string(value)), 64); err == nil {
			return number, nil
		}
	}
	return 0, fmt.Errorf("the object is of the type %v, and holds no bare number", v.Type)
}

// Close implements Source. Another source of the same file opens its ports again.
func (s *SNMP) Close() { s.Sockets.Close() }
