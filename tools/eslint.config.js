import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["internal/operator/web/plot/uplot"] },
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, uPlot: "readonly" } },
    rules: { eqeqeq: "error", "no-shadow": "error", "no-var": "error", "prefer-const": "error" },
  },
];
