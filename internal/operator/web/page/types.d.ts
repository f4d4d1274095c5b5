// The fields of internal/operator/api's types that the page reads.

export type Standing = "enforced" | "over" | "disobeyed" | "probation" | "recovering" | "unconfirmed" | "watched";
export interface Watching { nodes: number; seconds: number; over_s: number; energy_j: number; withheld_j: number }
export interface Usage { nodes: number; answering: number; throttled: number; setting_w: number; draw_w: number; unmeasured_w: number }
export interface Account { name: string; role: string }
export interface SignInCode { url: string; user_code: string; device_code: string; interval_s: number; expires_in_s: number }
export interface SignedIn { token?: string; waiting?: string; slow_down?: boolean }
export interface Root { id: number; address: string; state: string; version?: string; disk_stalled?: boolean }
export interface Entry { revision: number; time: string; actor: string; summary: string; reason?: string; was?: string; event?: boolean; action: string; refusal?: string; missed?: boolean; replaced_by?: number }
export interface Pending extends Entry { waiting_for: string }
export interface NamedLimit {
  name: string; limit_w: number; state: string; now_w?: number; binds: boolean; when: string; daily?: string; ramp_w_per_min?: number; actor: string; reason?: string;
  zone: string; circuit?: string; share?: string; from?: string; until?: string; days?: string;
}
export interface Load {
  name: string; load_w: number; reading_w: number; read: string; ttl_s?: number; fallback_w?: number; silent: boolean; impossible?: boolean;
  circuits?: number; meter?: { includes_nodes?: boolean; reading_w: number; other_w: number };
}
export interface Warning { code: string; text: string; severity: string; part_of?: string }
export interface Hall extends Usage { name: string; state: string; jobs: number; want_w: number; base_w: number; held_w: number }
export interface Status extends Usage {
  highest_quarter?: Quarter;
  simulated?: { nodes: number; names?: string };
  is_site?: boolean; halls?: Hall[]; site?: { hall: string; state: string; base_w: number; loan_w: number; binds: boolean };
  ceiling_w: number; binding_limit?: string; loads_w?: number; limits: NamedLimit[]; loads: Load[]; ramp_w_per_min?: number; band_w?: number; ramping?: boolean;
  time: string; cap_w: number; enforced_w: number; standing?: Standing; watching?: Watching; overdrawn?: number; feed_w: number; lowest_w: number; floors_w: number; silent_held_w?: number;
  revision: number; approaching?: boolean; recovering?: boolean; former_w?: number; cap_ramp_at_w?: number; falling_to_w?: number; off: number;
  enclaves: number; circuits: number; jobs: number; roots: Root[]; managers: { id: number; version?: string }[];
  agents: { version: string; nodes: number }[]; pending: Pending[]; warnings: Warning[];
}
export interface Sample { unix_ms: number; cap_w: number; enforced_w: number; setting_w: number; draw_w: number; unmeasured_w: number }
export interface Enclave extends Usage { name: string; members: string; manager: number; floors_w: number; offer_w: number; held_w: number }
export interface EnclaveReadings { name: string; members: string; states: string; quarantined?: string; setting_w: number[]; draw_w: (number | null)[] }
export interface Readings { time: string; min_w: number; max_w: number; enclaves: EnclaveReadings[] }
export interface Hardware { min_w: number; max_w: number; device: string }
export interface Node extends Hardware {
  enclave: string; moving_to?: string; job?: string; circuit?: string; version?: string; state: string; doubt?: string; floor_w: number; setting_w: number;
  draw_w: number | null; want_w: number | null; reported?: Hardware; simulated?: boolean; unserved?: { address?: string; reserved_w: number }[];
}
export interface Job extends Usage { id: string; name?: string; priority: string; pinned?: boolean; members: string; started: string }
export interface Circuit extends Usage {
  alone_w?: number; load_w?: number;
  name: string; parent?: string; depth: number; limit_w: number; enforced_w: number; standing?: Standing; watching?: Watching; overdrawn?: number; floors_w: number; held_w: number; margin_w: number; binds: boolean;
  ceiling_w?: number; binding_limit?: string;
}
export type Kind = "node" | "job" | "enclave" | "circuit" | "nodes";
export interface Why extends Usage { subject: string; kind: Kind; members: string; circuit?: Circuit; ended?: JobReport; limits: { count: number; nodes: string; text: string }[] }
export interface CircuitEffect { name: string; limit_w: number; before_w: number; after_w: number; binds: boolean }
export interface Effect { job: string; name?: string; priority: string; nodes: number; before_w: number; after_w: number }
export interface Preview { summary: string; at?: string; draw_before_w: number; draw_after_w: number; follow_ms?: number; silent: number; effects: Effect[]; halls?: string[]; displaces?: boolean; circuits?: CircuitEffect[] }
export interface Saved { revision: number; preview?: Preview; note?: string }
export interface Progress { enforced: boolean; watched?: boolean; forgotten?: boolean; lost?: boolean; missed?: boolean; replaced_by?: number; waiting_for?: string; untested?: Untested }
export interface Untested { silent: number; unheard: number; not_held_back: number }
export interface JobReport {
  min_w?: number; max_w?: number; shared_s?: number; corrected?: boolean;
  id: string; name?: string; priority: string; user?: string; account?: string; qos?: string; partition?: string; nodes: number; members: string;
  started: string; ended?: string; end_guessed?: boolean; earlier?: object[]; measured_s: number; gap_s: number; unwitnessed_s: number; throttled_s: number;
  energy_j: number | null; mean_draw_w: number | null; peak_draw_w: number | null; withheld_j: number | null; throttled_by: { seconds: number; text: string }[];
}
export interface UsageRow {
  name: string; others?: boolean; jobs: number; energy_j: number | null; withheld_j: number | null; node_s: number; throttled_node_s: number; unwitnessed_node_s: number; gap_node_s: number;
}
export interface Period { from: string; until: string }
export interface Quarter extends Period { mean_w: number; unread_s: number }
export interface Drawn { mean_w: number | null; peak_w: number | null; energy_j: number | null; unmeasured_s: number }
export interface UsageReport { since: string; until: string; lost?: Period[]; incomplete?: boolean; rows: UsageRow[]; machine_j: number | null; machine_unmeasured_s: number; outside_jobs_j: number | null }
export interface FoundRuns { runs: JobReport[]; next?: string; unsure?: number; kept_since?: string; lost?: Period[] }
export interface PowerStep extends Period, Drawn { lowest_ceiling_w: number | null; highest_ceiling_w: number | null }
export interface LimitPeriod extends Drawn {
  name: string; circuit?: string; limit_w: number; state: string; from: string; when: string; before_w: number | null; met?: string; peak_since_met_w: number | null; over_s: number;
}
