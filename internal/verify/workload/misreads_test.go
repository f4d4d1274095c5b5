package workload

import (
	"strings"
	"testing"
)

func TestAFileIsReadRightOrRefusedForItsCause(t *testing.T) {
	const half, hours = "1550 to 3100 W", "|2025-02-03T00:00|2025-02-03T06:00|64"
	for _, c := range []struct{ content, powerColumn, want string }{
		{"mixed-metrics.csv", "value", `"metric" has "inlet_celsius", which is temperature`},
		{rows("time_s,what,value", "%s,power,%w", "%s.5,fan1,90"), "value", `the column "what"`},
		{rows("time_s,unit,value", "%s,W,%w", "%s.5,C,24"), "value", `the column "unit"`},
		{rows("time_s,metric,value", "%s,energy_joules,%w"), "value", "is energy"},
		{rows("time_s,unit,power", "%s,W,%w", "%s,degC,900"), "", "is temperature"},
		{rows("time_s,unit,power", "%s,Wh,%w"), "", "is energy"},
		{rows("time_s,unit,power", "%s,W,%w", "%s.5,kW,900"), "", `the column "unit"`},
		{rows("time_s,unit,power", "%s,C,%w"), "", "is temperature"},
		{rows("time_s,power_ws", "%s,%w"), "", "is energy"},
		{rows("time_s,metric,watts", "%s,node_power,%w", "%s,cpu_power,120"), "", `the column "metric"`},
		{rows("time_s,unit,power", "%s,W,%w"), "", half},
		{rows("time_s,unit,power", "%s,east,%w", "%s,west,%w"), "", half},
		{rows("time_s,job_name,watts", "%s,energy_model,%w", "%s.5,other,%w"), "", half},
		{rows("time_s,metric,value", "%s,node_power,%w"), "value", half},

		{"parts-averaged.csv", "", `the column "target"`},
		{rows("time_s,rail,watts", "%s,board,%w", "%s,dram,10"), "", `the column "rail"`},
		{rows("time_s,scope,watts", "%s,total,%w", "%s.5,cpu,100"), "", `the column "scope"`},
		{rows("time_s,node,watts", "%s,a,%w", "%s,Total,%w"), "", `the column "node"`},
		{rows("time_s,gpu,watts", "%s,0,%w", "%s,all,%w"), "", `the column "gpu"`},
		{rows("time_s,phase,watts", "%s,compute,300", "%s.5,wait,100"), "", "1030 to 3100 W"},

		{"watt-hours.csv", "", `"watt_hours" is energy`},
		{rows("time_s,Power (kWh)", "%s,%w"), "", "is energy"},
		{rows("time_s,power_consumed_whr", "%s,%w"), "", "is energy"},
		{rows("time_s,watt_secs", "%s,%w"), "", "is energy"},
		{rows("time_s,power_kwhrs", "%s,%w"), "", "is energy"},
		{rows("time_s,joules", "%s,%w"), "", "is energy"},
		{rows("time_s,Meter.kWh", "%s,%w"), "Meter.kWh", "is energy"},
		{rows("time_s,power_supply_temp", "%s,%w"), "", "--power-column"},
		{rows("time_s,watt_hours,psu_watts", "%s,%s,%w"), "", half},

		{rows("time_s,power_mW", "%s,15000") + "\n10,300000\n11,300000", "", "160 to 3100 W"},
		{rows("time_s,power", "%s,30000") + "\n10,600000\n11,600000", "", "160 to 3100 W"},
		{rows("time_s,power", "%s,15000") + "\n10,300000\n11,300000", "", "line 12: 300000 W is more than a node draws"},
		{rows("time_s,power (kW)", "%s,2.0", "%s.5,1000 W"), "", half},
		{rows("time_s,power", "%s,2.0", "%s.5,1000 W"), "", "line 2: 2 has no unit"},
		{rows("time_s,power", "%s,2000", "%s.5,1 kW"), "", half},
		{rows("#Date Time gpu pwr\n#YYYYMMDD HH:MM:SS Idx W", "20250203 08:00:0%s 0 %w"), "", half},
		{rows("time,power\n[ms],[kW]", "%s000,0.%w"), "", "peak of 200 "},
		{rows("time,watts", "23:59:5%s,%w") + "\n00:00:00,200\n00:00:01,100", "", "runs in the power trace: 1;"},
		{rows("timestamp,watts", "46085.0%s,%w"), "", "--time-unit days"},
		{rows("time,watts", "0.%s1,%w"), "", "--time-unit days"},
		{rows("time (days),watts", "46085.%s,%w"), "", half},
		{rows("timestamp,watts", "2026030408000%s,%w"), "", "may be a date"},

		{rows("time_s,node,watts", "%s,a,%w", "%s,b,0", "%s,c,0"), "", "left out: 20, the first on line 3"},
		{rows("time_s,node,watts", "%s,a,%w", "%s,b,%w", "%s,c,1"), "", "left out: 10, the first on line 4"},
		{rows("time_s,node,watts", "%s,a,200", "%s,b,200") + "\n10,a,200\n10,b,0", "", "3100 to 3100 W"},
		{rows("time_s,psu,watts", "%s,1,100", "%s,2,100") + "\n10,1,200\n10,2,0\n11,1,200\n11,2,0", "", "3100 to 3100 W"},
		{rows("time_s,device,watts", "%s,PSU1,100", "%s,PSU2,100") + "\n10,PSU1,100\n10,PSU2,0\n11,PSU1,100\n11,PSU2,0", "", half},
		{rows("time_s,gpu,watts", "%s,1,100", "%s,2,100") + "\n10,1,100\n10,2,0\n11,1,100\n11,2,0", "", "3100 to 3100 W"},

		{"JobID|Start|End|NNodes|NodeList\n1|2024-01-01T00:00|Unknown|64|n[1-64]\n7" + hours + "|n[1-64]", "", "1 jobs, 64 nodes, 384 node-hours"},
		{"JobID|Start|End|NNodes|NodeList\n1|2025-02-02T20:00|Unknown|64|n[1-64]\n7" + hours + "|n[1-64]", "", `from later jobs: 1, such as ["1"]`},

		{"value-column.csv", "", "--power-column"},
		{"value-column.csv", "value", half},
		{"two-tables.txt", "Load.kW", half},
		{"two-tables.txt", "Lod.kW", "--power-column"},

		{"array-shares-id.csv", "", "9 jobs, 128 nodes"},
		{"job_id|start|end|nodes|array_task_id\n7" + hours + "|0\n7" + hours + "|1\n7" + hours + "|1", "", "2 jobs, 128 nodes"},
		{"JobID|Start|End|NNodes|NodeList\n7" + hours + "|a[1-64]\n7" + hours + "|b[1-64]", "", "2 jobs, 128 nodes"},
		{"JobID|Start|End|NNodes|Cluster\n7" + hours + "|east\n7" + hours + "|west", "", "2 jobs, 128 nodes"},
		{"JobID|Start|End|NNodes|Cluster|NodeList\n7" + hours + "|east|n[1-64]\n8" + hours + "|west|n[1-64]", "", "2 jobs, 128 nodes"},
		{"newline-in-text.psv", "", `export without "SubmitLine"`},
	} {
		if got := outcome(c.content, Hints{PowerColumn: c.powerColumn}, Options{}); !strings.Contains(got, c.want) {
			t.Errorf("%.70q: got %s\nwant %q", c.content, got, c.want)
		}
	}
}
