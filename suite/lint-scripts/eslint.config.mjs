import js from '@eslint/js';
import globals from 'globals';

export default [
  { ignores: ['journal/', '**/target/'] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.node },
    rules: { 'no-unused-vars': ['error', { ignoreRestSiblings: true, argsIgnorePattern: '^_', varsIgnorePattern: '^_' }] },
  },
  { files: ['node/src/main/resources/**'], languageOptions: { globals: globals.browser } },
];
