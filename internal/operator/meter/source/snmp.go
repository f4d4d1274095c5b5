package source

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/gosnmp/gosnmp"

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
	Host  string
	Port  uint16
	OID   string  // in numbers, with a leading dot
	Scale float64 // the watts of one

	Community string

	User                      string
	Auth                      gosnmp.SnmpV3AuthProtocol
	Privacy                   gosnmp.SnmpV3PrivProtocol // 0 for none
	AuthSecret, PrivacySecret string

	client *gosnmp.GoSNMP
}

func (s *SNMP) String() string {
	return fmt.Sprintf("snmp %s, %s", net.JoinHostPort(s.Host, strconv.Itoa(int(s.Port))), s.OID)
}

// Read implements Source.
func (s *SNMP) Read(ctx context.Context) ([]meter.Value, error) {
	answer, err := s.get(ctx)
	if err != nil {
		s.Close() // an agent that has restarted must be discovered again
		if strings.Contains(err.Error(), "timeout") || ctx.Err() != nil {
			return nil, errors.New("no answer; an agent is also silent if the community or the privacy secret is wrong")
		}
		return nil, err
	}
	if answer.Error != gosnmp.NoError || len(answer.Variables) != 1 || answer.Variables[0].Name != s.OID {
		s.Close()
		return nil, fmt.Errorf("the agent refused, with %v; check the user's rights and secrets", answer.Error)
	}
	number, err := numberIn(answer.Variables[0])
	return []meter.Value{{Watts: number * s.Scale}}, err
}

func (s *SNMP) get(ctx context.Context) (*gosnmp.SnmpPacket, error) {
	if s.client == nil {
		client := &gosnmp.GoSNMP{Target: s.Host, Port: s.Port, Context: ctx, Timeout: snmpTimeout, Version: gosnmp.Version2c, Community: s.Community}
		if s.User != "" {
			client.Version, client.SecurityModel, client.MsgFlags = gosnmp.Version3, gosnmp.UserSecurityModel, gosnmp.AuthNoPriv
			if s.Privacy != 0 {
				client.MsgFlags = gosnmp.AuthPriv
			}
			client.SecurityParameters = &gosnmp.UsmSecurityParameters{
				UserName: s.User, AuthenticationProtocol: s.Auth, AuthenticationPassphrase: s.AuthSecret,
				PrivacyProtocol: max(s.Privacy, gosnmp.NoPriv), PrivacyPassphrase: s.PrivacySecret,
			}
		}
		if err := client.Connect(); err != nil {
			return nil, err
		}
		s.client = client
	}
	s.client.Context = ctx
	return s.client.Get([]string{s.OID})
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

// Close implements Source.
func (s *SNMP) Close() {
	if s.client != nil {
		_ = s.client.Close() // nothing was written that could be lost
		s.client = nil
	}
}
