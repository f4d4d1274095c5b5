// Trains the estimator's networks on the scores themselves. README.md explains it.
#include "lessons.h"
#include "optimiser.h"
#include "play.h"
#include "scenario.h"

#include <atomic>
#include <bit>
#include <cstring>
#include <deque>
#include <fstream>
#include <functional>
#include <iostream>
#include <thread>
#include <utility>

const char *const usage = R"(usage:
  trainer learn CLASS WEIGHTS STEPS RATE [FROM]   train, from other weights or else from those of a plain poller
  trainer check CLASS WEIGHTS [LESSONS]           score the weights on lessons that training never draws
  trainer transcribe CLASS WEIGHTS LESSON         print all that one enclave's estimator is told in a lesson, and what it wants
  trainer score CLASS WEIGHTS <MACHINE            play a machine in the form of scenario.h
)";

Weights weights;

void load(const std::string &path) {
	if (!std::ifstream(path, std::ios::binary).read(reinterpret_cast<char *>(weights.forwards), sizeof weights.forwards))
		throw std::runtime_error("cannot read the weights in " + path);
}

void save(const std::string &path, const vector<float> &some) {
	if (!std::ofstream(path, std::ios::binary).write(reinterpret_cast<const char *>(some.data()), sizeof weights.forwards).flush())
		throw std::runtime_error("cannot write " + path);
}

// startAsPoller makes networks that follow a free reading with a margin, and climb while pinned.
void startAsPoller() {
	Random random{1};
	auto cell = [](int layer, int row, int column) -> float & { return weights.forwards[layerAt(layer) + row * columnsOf(layer) + column]; };
	for (int layer = 0; layer < layerCount; layer++)
		for (int row = 0; row < rowsOf[layer]; row++)
			for (int k = 0; k < columnsOf(layer); k++)
				cell(layer, row, k) = random.between(-1, 1) * std::sqrt(6.f / rowsOf[layer]) * (layer % 3 < 2 ? 1 : k < 16 ? 0.03f : 0.5f);
	for (int layer : {0, 1}) // the first unit of each says whether the node is pinned
		for (int row = 0; row < rowsOf[layer]; row++)
			cell(layer, row, 0) = row == (layer == 0 ? factsAt : 0);
	cell(2, 0, 4) = -3, cell(2, 0, 12) = 1.5f;
	const float ofNode[16] = {-2, -1, -3, -3, 0.5f, -1, 1, -4, -3, 0, 0, 0, 1, 0, 0, 2}, ofJob[16] = {0, -3, -1, -3, -2, -2, -1, 0, 0, 0, 0, 0, -2, -3};
	for (int k = 0; k < 16; k++) {
		cell(2, width, k) = ofNode[k], cell(5, width, k) = ofJob[k];
		cell(2, width, 16 + k) = 1.5f - 0.3f * k, cell(5, width, 16 + k) = 1 - 0.3f * k; // memories of many lengths
	}
}

// inParallel calls a function with each number under count, and a tape. No result depends on how many threads there are.
void inParallel(int count, std::function<void(int, Tape &)> function) {
	static std::deque<Tape> tapes(getenv("THREADS") ? atoi(getenv("THREADS")) : std::thread::hardware_concurrency());
	std::atomic<int> next = 0;
	vector<std::jthread> threads;
	for (Tape &tape : tapes)
		threads.emplace_back([&] {
			tape.weights = &weights;
			for (int k; (k = next++) < count;)
				function(k, tape);
		});
}

// Tally sums up the scores of many lessons.
class Tally {
  public:
	void add(const Lesson &lesson, const Scores &s) {
		bool synchronous = lesson.m.hasSynchronousJobs();
		Sum &sum = sums[lesson.family][synchronous];
		sum.count++, sum.loss += synchronous ? s.workLost : s.misplaced, sum.broke += s.broke();
		all += synchronous ? lesson.m.kind->price.work * s.workLost + besideWork * s.misplaced : s.misplaced;
		starts += s.starts, waited += s.waited, slowStarts += s.slowStarts;
		count++, writes += s.writes, runs += s.runs;
	}

	// print gives each family's misplaced_pct, and then its work_lost_pct. In brackets is the percentage that broke reuse.
	// After them come both as the loss weighs them, and the mean seconds of a start, with the percentage that were slow.
	void print(const std::string &title) const {
		const char *names[familyCount] = {"usual", "busy", "hard", "scarce", "tiny"};
		printf("%-8s", title.c_str());
		for (int family = 0; family < familyCount; family++) {
			printf("  %s", names[family]);
			for (const Sum &sum : sums[family])
				if (sum.count > 0)
					printf(" %.2f (%.1f)", sum.loss / sum.count, 100 * sum.broke / sum.count);
		}
		printf("  all %.3f  writes %.2f  runs %.1f  start %.2f (%.1f)\n", all / count, writes / count, runs / count, waited / starts, 100 * slowStarts / starts);
		fflush(stdout);
	}

  private:
	struct Sum {
		double count = 0, loss = 0, broke = 0;
	} sums[familyCount][2];
	double all = 0, starts = 0, waited = 0, slowStarts = 0, count = 0, writes = 0, runs = 0;
};

void check(const Class &kind, int count) {
	vector<std::optional<Lesson>> lessons(count);
	vector<Scores> scores(lessons.size());
	inParallel(lessons.size(), [&](int k, Tape &tape) { scores[k] = Play(lessons[k].emplace(kind, k + 1).m, tape, k).run(); });
	Tally tally;
	for (size_t k = 0; k < lessons.size(); k++)
		tally.add(*lessons[k], scores[k]);
	tally.print("check");
}

// Course is the training of one class.
class Course {
  public:
	Course(const Class &kind, uint64_t firstSeed) : kind(kind), seed(firstSeed) {
		for (int layer = 0; layer < layerCount; layer++)
			optimisers.emplace_back(layer);
	}

	void step(float rate, Tally &tally) {
		vector<Exercise> batch = drawBatch();
		weights.transpose();
		inParallel(batch.size(), [&](int k, Tape &tape) {
			Exercise &e = batch[k];
			e.scores = Play(e.lesson.emplace(kind, e.seed).m, tape, e.seed * 16 + e.repeats).run();
			e.gradient.resize(weightCount);
			tape.rewind(e.gradient.data());
		});
		vector<float> sum(weightCount);
		for (const Exercise &e : batch) {
			if (e.repeats == 0)
				tally.add(*e.lesson, e.scores);
			if (e.scores.broke() && e.repeats < mostRepeats && failed.size() < 200)
				failed.push_back({e.seed, e.repeats + 1});
			addClipped(e.gradient, sum);
		}
		inParallel(layerCount, [&](int layer, Tape &) { optimisers[layer].step(weights.forwards + layerAt(layer), sum.data() + layerAt(layer), rate); });
	}

  private:
	static constexpr int batchSize = 16, mostRepeats = 12;
	struct Exercise {
		uint64_t seed;
		int repeats = 0; // each has other noise
		std::optional<Lesson> lesson;
		Scores scores;
		vector<float> gradient;
	};
	const Class &kind;
	uint64_t seed;
	vector<Optimiser> optimisers;
	std::deque<Exercise> failed;
	float usualLength = 0; // of a gradient
	int lengths = 0;

	// Up to a quarter of a batch repeats lessons in which reuse broke.
	vector<Exercise> drawBatch() {
		vector<Exercise> batch;
		for (; !failed.empty() && int(batch.size()) < batchSize / 4; failed.pop_front())
			batch.push_back(failed.front());
		while (int(batch.size()) < batchSize)
			batch.push_back({seed++});
		return batch;
	}

	// No lesson may outweigh three usual ones.
	void addClipped(const vector<float> &gradient, vector<float> &sum) {
		double squares = 1e-20;
		for (double x : gradient)
			squares += x * x;
		if (std::bit_cast<uint64_t>(squares) >> 52 >= 2047) // it is not finite, which -ffast-math lets no function see
			return;
		float length = std::sqrt(squares), kept = lengths > 0 ? min(length, 3 * usualLength) : length;
		usualLength = toward(usualLength, kept, max(0.01f, 1.f / ++lengths));
		for (int k = 0; k < weightCount; k++)
			sum[k] += gradient[k] * (kept / length / usualLength);
	}
};

// learn saves a running mean of the weights, which is less noisy than the last of them.
void learn(const Class &kind, const std::string &path, int steps, float rate) {
	uint64_t seed = std::bit_cast<uint32_t>(weights.forwards[0]); // so a further course has other lessons
	Course course(kind, (seed + 1) << 24);
	vector<float> mean(weights.forwards, weights.forwards + weightCount);
	Tally tally;
	for (int step = 1; step <= steps; step++) {
		float warmed = min(step / 30.f, 1.f), left = 1 - float(step) / steps;
		course.step(rate * warmed * clamp(1.5f * left, 0.03f, 1), tally);
		for (int k = 0; k < weightCount; k++)
			mean[k] = toward(mean[k], weights.forwards[k], 0.02f);
		if (step % 500 == 0 || step == steps) {
			std::exchange(tally, {}).print(std::to_string(step));
			save(path, mean);
		}
	}
}

void transcribe(const Class &kind, uint64_t seed, Tape &tape) {
	Machine m = Lesson(kind, seed).m;
	const Device &d = m.device;
	printf("device %d %d %d %d %g\n", d.write * kind.tick, d.settle * kind.tick, d.sample * kind.tick, d.window * kind.tick, m.lowest);
	Play play(m, tape, seed);
	play.transcript = stdout;
	play.run();
}

void score(const Class &kind, Tape &tape) {
	Machine m = readMachine(std::cin, kind);
	Scores s = Play(m, tape, 1).run();
	printf("misplaced_pct %.3f\nwork_lost_pct %.3f\nchanges_per_s %.0f\nruns %.2f\n", s.misplaced, s.workLost, s.writes * m.count(), s.runs);
}

int run(const vector<std::string> &args) {
	auto kind = std::find_if(std::begin(classes), std::end(classes), [&](const Class &c) { return args.size() >= 3 && c.name == args[1]; });
	if (kind == std::end(classes))
		throw std::invalid_argument(usage);
	if (args[0] == "learn" && (args.size() == 5 || args.size() == 6)) {
		args.size() == 6 ? load(args[5]) : startAsPoller();
		learn(*kind, args[2], std::stoi(args[3]), std::stof(args[4]));
		return 0;
	}
	load(args[2]);
	Tape tape;
	tape.weights = &weights;
	if (args[0] == "check")
		check(*kind, args.size() == 4 ? std::stoi(args[3]) : 1000);
	else if (args[0] == "transcribe" && args.size() == 4)
		transcribe(*kind, std::stoull(args[3]), tape);
	else if (args[0] == "score")
		score(*kind, tape);
	else
		throw std::invalid_argument(usage);
	return 0;
}

int main(int count, char **args) try { return run({args + 1, args + count}); } catch (const std::exception &e) {
	std::cerr << e.what() << '\n';
	return 2;
}
