import js from "@eslint/js";
import globals from "globals";

const markup = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  { ignores: ["types"] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: {
      eqeqeq: "error",
      "no-shadow": "error",
      "prefer-const": "error",
      "max-lines": ["error", 500],
      "no-restricted-properties": ["error", ...markup.map((property) => ({ property, message: "People's text must stay text." }))],
    },
  },
];
